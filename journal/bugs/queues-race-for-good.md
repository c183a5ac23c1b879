# Once a merge queue had been slow for 2 s, every gateway ran its own, and they raced for minutes

**How it showed.** On six to ten nodes with full cores, the median landing took 50 to 60 s for five minutes on end, and half ended as "unknown".
Each node that was looked at had a queue for trunk, and nearly every batch lost its race.

**Cause.** A gateway passed over a queue that had kept a change for 2 s, or whose node it judged slow or had once found silent. The next queue then
raced with the first, which made both slower, and so on down to the gateway's own. The last to win a race begins its next batch first, so the others starve.

**Fix.** A gateway asks a slow queue whether it is moving, and leaves only one that has stalled or cannot read the branch. A change that is
still waiting is offered to the first queue again as soon as that is trusted. A first try, in which a queue that kept losing races counted as
stalled and no change went back, left all ten racing. To count every try as movement was wrong too: a queue whose tries all failed
kept its changes for up to a minute.

**Cost.** One new call. A queue whose node gets no replies is left after up to 4 s, not 2, and one that hangs otherwise after 10 to 12 s. A queue stays
on a machine that is slow, so landings are as slow as that machine.

**Test.** `TestAChangeStaysWithAQueueThatIsSlowButMoving`, `TestAQueueWhoseEveryTryFailsHasStalled` and
`TestAChangeThatIsKeptWaitingReturnsToTheFirstQueue` in `internal/service/mergequeue`.
