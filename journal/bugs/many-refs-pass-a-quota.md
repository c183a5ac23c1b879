# Pushes of many refs passed a quota on bytes by any amount

**How it showed.** With room for 50 refs, one push made 100. Pushes that were sent together were each let in too.

**Cause.** The 1 KiB of each ref was counted only after the push, though it is known before.

**Fix.** A push takes the bytes of its refs before it begins. Its deletions and one other ref still need no room. A push of many refs
still counts as so many pushes only afterwards, since a limit of two a second would otherwise refuse `git push --tags` for good.

**Cost.** A push whose refs alone are over a day's bytes must be split.

**Test.** `TestPushesOfManyRefsMustFitAQuota` in `internal/server/gateway`.
