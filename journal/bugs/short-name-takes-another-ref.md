# A push to a short name could go to another ref of that name

**How it shows.** A model found both forms, beside the fixes of [twins](push-hits-the-shown-namesake.md) and of [refs that swallow pushes](remotes-ref-swallows-protected-push.md).

- `git push --delete v1` is shown the branch and not the tag. While its hook runs, the same token and user name fetch the tag. The push then deletes the branch.
- A writer makes the tag `release/2` before that protected branch exists. The releaser's `git push --force origin HEAD:release/2` moves the tag, as on Git's own server.
  A note's ref can do the same to a branch under `notes/`, and `refs/X` to a tag under a rule for every tag.

**Cause.** Git resolves the name, and sends only the result. Over HTTP a push does not say which advertisement it was given, so the server goes by the view as it is at the swap.

**What was tried.** The guard of twins first trusted the view alone, and this race is what is left of it. A view's entry has a time, but a push has none to compare it with.
To show each ref's twin would close the race. That takes up to a thousand more reads for each advertisement, and canaries for each unlisted twin, and was not built.
The second form is the same on the wire as an honest move of a tag `v1` under a rule for the branches `v*`, so no rule can refuse one and not the other.

**Fix.** With [no canaries of refs](../owners.md), twins are cheap. A hinted ref is read with its twin, and a listed one is shown with a listed twin. In any other case the
deletion or force is always refused, so the swap goes by no hint. The second form is Git's own behaviour, and stays.

**Cost.** Twice the keys in a push's read of its hints, in the same calls. A listed ref with an unlisted twin is deleted through the URL for its name.

**Test.** `twin-is-fetched-meanwhile.txtar` and `unshown-twin.txtar`. `as-with-hidden-refs.txtar` has the second form, beside stock Git.
