# A limit: a plain push to a dead shard's ref is told "fetch first"

**How it shows.** While a ref's shard is down, Git refuses a plain push of it with "fetch first", though no one has moved it. Nothing changes, and the fetch then gives the true reason.

**Cause.** The ref is shown with an id that no client has. Git makes up the message, and sends nothing that could be answered.

| Option | Why not |
|---|---|
| Fail the advertisement | It fails the caller's pushes to every other shard. |
| Leave the ref out | `git push origin :` succeeds without it. |
| Show it with a zero id | Git takes it for absent. A lease on absence then passes Git's check, and once the shard is back the server too says "fetch first". |

So the command fails, as it must, and only Git's own words are wrong.

**Test.** `dead-shard-is-no-rival.txtar` shows that Git sends no request, and that its advice leads to the true reason.
