# Open: some commands miss unlisted refs, because they ask as a routine command does

**How it showed.** Each of these succeeds, and takes an unlisted ref outside the caller's view for absent.

| Command | Sends the same request as | What happens |
|---|---|---|
| `git fetch --prune` | `git fetch` | The tracking ref is dropped. |
| A glob with a suffix, such as `refs/heads/*/fix` | `git fetch` | The ref does not match. |
| `git ls-remote URL NAME` | `git ls-remote`, `git remote show` and, in Git 2.39, `git fetch origin COMMIT` | Nothing is printed. |
| `git remote prune` in a mirror | the same | The mirror's ref is deleted. |
| `git push origin :` | any push | The branch is not pushed. |
| Any fetch in protocol version 0 | any other | A mirror lacks the ref, or prunes it. |

**Cause.** Git applies the name, the suffix or the option to the answer, and does not send it.

**Fix.** None is possible without refusing ordinary work. The server cannot tell the two commands of a row apart, so it
would have to fail both, or give both every ref. At three million refs that is 237 MB and 14 s of the client's time for
each routine command. A [canary](../docs/design/listings.md#canaries) does not help: a fetch tells the server nothing
about what it drops, and a matching push sends no command for a name that the clone lacks. No ref on the server is changed.

**Cost.** None. The remedy is the `/~` or `/~/PREFIX` URL.

**Test.** `test/scenarios/testdata/lookalike-*.txtar`, which are expected to fail.
