# A cut link let the last worker be removed

**Found by** a model testing from outside.

**How it showed.** `node remove` took a running node that had no spare, if the node that was asked could not call it.

**Cause.** That node was taken for down, and one that is down needs fewer spares. `upgrade finish` and turning off `trust-disks` had the same habit. They refused, and advised bringing back or removing a node that was running.

**Fix.** All three ask a silent node again through others, as does the controller before it migrates.

**Cost.** A silent node can add two seconds to `node remove`, and one to the others.

**Test.** `TestCommandsHearFromANodeThatOnlyOthersCanCall`.
