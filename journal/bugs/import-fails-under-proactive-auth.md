# Imports and mirrors failed under `http.proactiveAuth`

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** With that setting of Git 2.46, both ended with "could not read Username".

**Cause.** They give Git the token as a header, but the setting has Git ask for a password before its first request.

**Fix.** They turn it off for the repository's own URL. That outranks a setting for its host, and leaves the old server's alone.

**Cost.** None.

**Test.** `TestImportsAndMirrorsWorkUnderProactiveAuthentication`.
