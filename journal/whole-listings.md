# A listing is whole, or it fails

**The problem.** Testers found nine ways in which a listing of 0.5 succeeded without a ref that it had promised. Git prunes such a ref, or passes over it. No tip was ever stale, so the rows were sound.
The faults were in their readers: each guessed from a count whether an answer had been cut, and a flag, `Crowded`, turned a known gap into a success.

**The rule.** Only a count that users are told of may shorten a listing. Each read says whether it was cut, and its caller reads on or fails.

| Read | Says so by | Then |
|---|---|---|
| The rows | a wide notice, or too many keys | the tables are asked, and every shard must answer |
| The tables | `LabelQuery.Tally` | they are asked again, for the own refs and 10,000 more |
| A user name's sets | `More` | the next page is read, up to 16 |
| One set | `OwnCut`, `OthersCut` | a push reads 1,000 names, if it lacks its 16 |

Two gaps stay, and both are stated. Other tokens' refs stop at 10,000, or a stranger could fail your commands. A fleet that is too large for rows lacks a dead shard's refs among its 256.

## Options

- **A flag in each shard's answer.** A member or an aggregator of 0.5 would drop it, and its absence would pass for "whole". The answer itself shows whether it could have been cut, by its refs or its groups, so one function judges that.
- **Two limits in one query.** The same members count both together. So the reader counts its own, and asks again.
- **Always to ask for 60,000.** That is one read fewer, but a stranger's flood would then cost six times as much.
- **To read only the caller's own rows if a place is too long,** as 0.5 did. That is the short success again. A place now has room for 8,192 credentials, not 256, and past that a push needs every shard.
- **Names by stamp alone.** A stranger could then push an earlier token's names out of a fetch, and Git would prune them. So a fetch has the latest 1,000 and fair shares of 16,000. A push has only the latest, since it is promised no more.
- **A flat ration of the bytes that names write.** By estimate, an honest fleet's 3,000 small writes a second come to 200 MB in three minutes, which is more than a small disk can give a poller. So only what passes 1 KiB a write is counted.

## Wrong guesses

- **That notes of clones could go by age too.** A stranger's then pushed out an earlier token's, and an old test said so.
- **That to look at only 50,000 of another token's refs needed no mention.** The model found the gap in its first seed. It is now one of the stated counts.
- **That a fleet's tokens could share its 256 places fairly.** With many tokens, that left out the latest refs, which are what is promised. The model counted a fleet's refs, and so missed it. They now go by age, after the caller's own.
- **That any old note shows that a caller was there before a recovery.** The mark of an earlier recovery is one too.

## What is left

- [One spare](bugs/push-across-a-cut-still-misses-its-branch.md) costs availability on six to eight nodes.
- Past 16,000 inherited names, only a fetch that is sent a pack says that some beyond the latest 1,000 are left out.
- A reader can still fill half of a shard with names, only more slowly.
