# A create-only lease could move the caller's own branch

**How it showed.** A branch has left its pusher's view. The same token and user name push a fast-forward of it with
`--force-with-lease=NAME:`, and that lands.

**Cause.** The branch is at A, which the caller pushed, and is not shown. B is a child of A. Git checks a lease against the
advertisement, and does not send it.

| Command | Sends | Must |
|---|---|---|
| `git push origin B:refs/heads/NAME` | `0000... B refs/heads/NAME`, and a pack | land |
| `git push --force-with-lease=NAME: origin B:refs/heads/NAME` | the same | be refused |

**What was tried.** There is no fix without refusing ordinary work. Only showing the branch would part the two, and the advertisement comes before the name
is known, so that means showing every branch that the caller has ever pushed, against I7. To refuse every zero old id is exact, and was
tried. It refused 6%, 57% and 100% of the plain pushes of fleets under one user name: 400 agents at 50 pushes a second, 2,000 at 100, and
2,000 at 300. [Every other case](create-only-lease.md) is refused, and no commit is lost in this one.

**Fix.** Only a shared name has many such pushes, and [the owner table](../owners.md) can tell one: its refs have 200 different tips. Any other caller is refused,
and is then shown all their own refs for a month. A small repository shows every hint, so there Git refuses the lease itself.

**Cost.** One refusal a month, for a caller who returns to an old branch with no fetch. Under a shared name the lease still lands, and the remedy is `-o create-only`.

**What is left.** Git does not say which clone a push comes from, so one client with that many branches looks like a fleet. No rule can part them.
Take a fleet under one name, behind one address, with more branches than an advertisement may hold, and one client that sends the same requests in turn.
Some branch is not shown. The fleet's plain push to it must land, as the guide promises, and the client's lease must not. Those two requests are equal
byte for byte, in Git 2.39 and 2.56. So each of these would only move the line.

| Sign of a fleet | A fleet that lacks it | One client that has it |
|---|---|---|
| More branches than 200 | one just past what a push can be shown | a bot, after some more weeks |
| Branches made by separate pushes | one whose launcher makes them all at once | the same bot |
| Many addresses | one behind a NAT or a balancer | a CI job, on a new runner each time |
| Requests that overlap | 300 agents that each push every twenty minutes | `xargs -P` |

**How it ended.** [The guess is gone](../exact-listings.md). A caller is shown all its own refs, so Git refuses the lease itself. In 0.5 the fast-forward landed only for a credential that is declared as shared.
A model testing from outside then had two such clients win one lease, and an upgrade could declare a token unasked. So since 0.6 a zero old id only creates,
unless the push gives `-o coppice.fast-forward`. The dot lets nodes of 0.5 take the option, so a fleet can set it before the upgrade. One that does not pays the refusals above.
A shared name's `fetch --prune` still keeps only its latest 256 refs, which is what the flag means.

**Test.** `lease-on-own-work.txtar`, `lease-among-many-own-branches.txtar`, and the fault rule `claimed`.
