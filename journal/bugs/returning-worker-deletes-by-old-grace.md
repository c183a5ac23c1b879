# A node that missed a longer `grace` deleted, on its return, history that was still to be kept

**How it showed.** A model testing the operator's tools found it. A node was down or paused while `grace` was raised from 4 s to an hour, and a branch was
then deleted. Once the node was back, `ref restore` failed, and the branch's commits were gone for good.

**Cause.** A worker judged pins by its own copy of the catalog, and its removals relied on no revision. A scan that had begun before the change also
kept the old period to its end.

**Fix.** To remove or hide a pin, a worker names the period that it judged by. That fails if its catalog now has a longer one, and otherwise the swap
relies on the catalog's revision. `settings set grace` raises the policy watermark before it succeeds, as a [move of the bucket](bucket-move-loses-upload.md) does.

**Cost.** The command reports an error while a shard is down, though the setting is saved. That once kept `coppice dev --grace` from starting on a busy machine, so it now tries again.
A removal that a change of policy overtakes waits for the next scan.

**Test.** `TestAWorkerReclaimsNothingByAGracePeriodThatHasBeenMadeLonger` in `internal/maintain`, and
`TestAChangeOfTheGracePeriodFencesWorkersThatHaveNotHeard` in `internal/server/api`.
