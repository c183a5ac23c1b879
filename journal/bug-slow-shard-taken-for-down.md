# Under heavy overload a push can still not be shown its own branch

**This bug is open.**

**How it showed.** Six starved nodes that were offered two or three times what they could take [left a user's branch out](bug-view-under-overload.md) of
50 advertisements in three minutes, and trunk out of two. Nothing is overwritten: the push is refused, or Git says that the branch does not exist.

**Cause.** A push's advertisement leaves out a shard that is down, so that pushes to the others go on. It cannot know which ref is to be pushed.
A shard counts as down once it has seemed so for 1.25 s, and a starved one can. The read of the view gives up too, after 5 s. That run did not
record which of the two it met, but trunk is in no view.

**What was tried.** Both waits [have been lengthened](bug-overload-hides-own-branch.md) once. Any finite wait can be outlasted. To fail the advertisement
would stop every push of a user who has one ref on a dead shard, which the guide promises not to do. A longer wait for a shard that has lately answered has not been tried.

**Test.** `TestASlowShardThatSeemsDownForSecondsHidesNoRefOfAView` in `internal/service/advertise`, which is expected to fail.
