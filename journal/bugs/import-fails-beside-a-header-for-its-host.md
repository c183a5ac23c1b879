# Imports and mirrors failed if Git had a header for the cluster's host

**Found by** a model that looked for the mistake of [proactive authentication](import-fails-under-proactive-auth.md) elsewhere.

**How it showed.** With `http.URL.extraHeader` set, as some proxies need, an import ended with "could not read Username".

**Cause.** The token went in `http.extraHeader`, which Git passes over once it has seen that setting for a nearer URL.

**Fix.** It is set for the repository's own URL. Git-lfs then sends no others, so it is given the user's again.

**Cost.** Of several headers that are set for the host, git-lfs got only the last, until [a later fix](import-sends-two-authorizations.md).

**Test.** `mirror-under-global-settings.txtar`.
