# A part of a squash came back after the squash was forced off

**Found by** reading the fix for forced-off commits.

**How it showed.** Two commits landed as a squash, which was then forced off the branch. A waiting change that was built on the first of them landed it again.

**Cause.** A squash names only its last commit, and the check went by names.

**Fix.** A round walks the commits that the force took off, and drops a change if one that a queue made has the message of one of its commits, and would be changed by undoing that commit's edit.
To name every commit in the squash would need a new header, and would miss the squashes that are stored already.

**Test.** `TestAChangeBringsBackNoPartOfASquashThatWasForcedOff`.

**Cost.** One walk after each force, and a merge for each message that matches. A force that takes off over 10,000 commits drops every waiting change. Nothing was timed.
