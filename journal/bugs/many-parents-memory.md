# One push of 34 MiB took a node past 2 GiB

**How it showed.** A writer pushed 200,000 commits that each named their parent 256 times.

**Cause.** A push was charged 512 bytes for any commit, but its plan keeps each parent twice. A client could swell four
more things that nothing counted: a commit's frontiers, by merging many lines; the previous versions of each file, by
many parents; the stored commits that a plan copies; and the number of plans at once, by 32 annotated tags of one new
history.

**Fix.** A plan holds memory for each of those where it keeps it, and releases it when the attempt ends. Tags that bring
new history are planned one at a time, as branches are, which also stores that history once.

**Cost.** Annotated tags of commits that no branch of the push has are applied in turn, and not 32 at once.

**Test.** `TestAPlanIsChargedForWhatItKeeps` and `TestTagsOfOneNewHistoryAreNotPlannedAtOnce` in
`internal/service/push`.

**Found by** the review of bd82da2.
