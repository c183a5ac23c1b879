# Late requests

## The problem

A request waits in a paused node's socket. Its user presses Ctrl-C, and goes on through another node. The first node wakes, and undoes what was acknowledged since.

## The options

None was timed. They differ in what they let through.

| Way | Result |
|---|---|
| Look for the close on a timer, as 0.5 did after 250 ms | A small write is over by then. |
| Refuse what arrived before a stall, or order by commits' dates | A clock decides, and a proxy can hold a request as well as a node can. |
| **Refuse to undo what was done since the request arrived** | [Added later](bugs/push-outlives-a-lost-close.md), for Git, which can name no state. A clock decides, but only to refuse. |
| Redirect Git's first request to a URL that has the state | Git prints a warning, and each push takes one more trip. |
| Go by the last advertisement on the same connection | A proxy shares its connections among clients. |
| **Ask whether the client has left, between the read and the swap** | Chosen. It is one poll for each write. It needs the close to arrive. |
| A new field for each command: a purge's tip, a rule's version | A tip recurs, and so does a rule that is made again. Each would need a route to read it from. |
| **One header, which the refusal fills in** | Chosen. A live client asks again and a dead one does not, so a state can be far more exact than the user's intent. |

## What each write goes by

| Write | State |
|---|---|
| A push, or a commit by the API | The old tip, as before |
| `ref set`, `delete`, `restore` or `purge` | The ref's last update, and the lines that it has left |
| A status or an approval | Its reporter's last status of each commit |
| `lfs delete` | The file's record |
| A withdrawal | The push that queued the change |
| An edit of the catalog | A revision, since which none of the rows that it replaces was written. Each node keeps that in memory, so nothing stored changes. |
| A gateway's offer to a queue | The line that the branch was on |

The first plan for offers was a count of force-pushes. The line serves, since each force-push leaves it. A change that may have landed is not offered to the new line: it may be what was forced off.

## What it costs

Each such command of `coppice` takes two requests, except a first status or a new ref. At first it tried for ever, which would have starved the purge of a busy trunk. Metrics count the first as status 412.
A change whose queue falls silent, while its branch leaves its line, ends as "outcome unknown".

## A creation that is paused before its swap

"Read, ask, swap on what was read" fails for a creation, since absence recurs. Nothing here was timed.

| Way | Result |
|---|---|
| A count of deletions in each slot | Every creation would read it, and conflict with other refs' deletions. |
| Search the shard's history after the swap | The branch is back by then. |
| Keep the time of a repository's last purge | It covers only purges, and refuses other refs' pushes. |
| **A tombstone under the ref's name, which a creation expects as it last saw it** | Chosen. A first creation supposes that there is none, and so reads nothing. |

The tombstone is a pin of a kind that 0.5 has, and goes as those do. A deletion writes one more small record. To create a name again within the grace period takes one more swap, and its gateway builds the push if it had forwarded that.
A deletion through a node of 0.5 leaves none.

## What no server can tell

Take two pasts. In each, a user reads the advertisement and sends a push, gets no answer, and then makes a later change. Then she runs `git push` again, which reads the advertisement.
In the first past she stops it there, and a proxy delivers the old request. In the second the old request was lost, and Git sends the same bytes on purpose. The server sees the same in both, at the same times, so it must take both or refuse both.

Only a value that Git copies from the advertisement could part them. It copies the old tip, which must be zero for a new ref, and a nonce only under `--signed`. Git treats a redirect or a 401 at that point as a failure, so it cannot be asked again.
To refuse both would forbid pushing a deleted branch again, or going back to a change's old version.

So the time in a socket is only evidence against a request. A wrong clock refuses a push that can be made again, or lets through one that a proxy could have got through anyway.

## What is left

[Git can name no state but a tip.](bugs/push-outlives-a-lost-close.md) Other clients of the API, the console included, are covered only if their close arrives, unless they send the header.
So are a command whose state has changed in eight round trips running, `names forget`, and the steps of a mend or a backup. A node of 0.5 ignores the header, and an offer's line.
