# Decoy refs let any number of pushes to a hot ref past its queue

**How it showed.** Some pushes named 20 decoys each, and waited. Then 20 pushes each named one decoy and the hot ref, and all 20 were
ahead of a bystander, where five are promised.

**Cause.** A push of several refs [passes the queue of the one that most such pushes name](hot-ref-in-second-place.md), and a client can choose which that is.

**Fix.** Each ref also has one permit for a push that came through another ref's queue. A push takes those in order of name.

**Cost.** Pushes that have two or more refs in common work one at a time on a gateway, and not four.

**Test.** `TestDecoysSpreadNoPushesToAHotRefOverOtherQueues` in `internal/server/gateway`.
