# A limit: some commands miss unlisted refs, because they ask as a routine command does

**How it showed.** Each command on the left succeeds, and takes an unlisted ref outside the caller's view for absent.

| Command | What happens | Routine command | What both send, by `GIT_TRACE_PACKET` in Git 2.39 |
|---|---|---|---|
| `git fetch --prune` | The tracking ref is dropped. | `git fetch` | `ls-refs` with `refs/heads/`, the upstream and `refs/tags/` |
| A fetch of `refs/heads/*/fix` | The ref does not match. | A fetch of `refs/heads/*` | `ls-refs` with `refs/heads/` and `refs/tags/` |
| `git ls-remote URL NAME` | Nothing is printed. | `git ls-remote`, `git remote show`, `git fetch origin COMMIT` | `ls-refs` with no prefix |
| `git remote prune` in a mirror | The mirror's ref is deleted. | the same | the same |
| `git push origin :` | The branch is not pushed. | Any push | Only the request for the advertisement |
| A mirror's fetch in version 0 | It lacks the ref, or prunes it. | Any fetch in version 0 | Only the request for the advertisement |

**Cause.** Git applies the name, the suffix or the option to the answer, and does not send it.

**Fix.** None is possible. The two commands of a row come with the same URL, credential and bytes, so they get the same answer, and Git
has acted on it before it sends anything that differs. There are three answers:

| Answer | The command on the left | The routine command |
|---|---|---|
| Leave the ref out | is wrong | is right |
| Fail | is safe | is refused, in every repository with an unlisted ref |
| List every ref, since any may be the one | is right | costs more with more branches, against I7: 237 MB and 14 s at three million. It also shows what the policy unlists. |

A [canary](../../docs/design/listings.md#canaries) does not help: a fetch tells the server nothing about what it drops, and a matching
push sends no command for a name that the clone lacks. No ref on the server is changed.

**Cost.** None. The remedy is the `/~` or `/~/PREFIX` URL, which chooses the third answer.

**Test.** `as-with-hidden-refs.txtar`, in which each command does the same on Git's own server with `transfer.hideRefs`.
