# A change was called landed beneath a squash that undid its edit of a renamed file

**Found by** a model testing from outside. The fix for [parts that a squash undoes](squash-calls-a-reverted-change-landed.md) left it.

**How it showed.** A change renamed a file, deleted one of its lines, and failed its check. A squash put the line back, and both added to another file. The change became `landed`.

**Cause.** After a conflict, trees are compared path by path. The renamed file was then a new one, which had lost no line. Nor was a moved line seen to be put back, if others moved instead.

**Fix.** That comparison says no if the edit removes a file, and one that it adds is changed again. It also does if the edit moves a line, and that file then loses or moves any.
To say no after every conflict would drop each change to whose file a squash has only appended.

**Cost.** Such a change stays waiting or dropped, even if the squash does keep its edit.

**Test.** `TestAChangeHasNotLandedBeneathASquashThatUndoesItWhereItMovedSomething`.
