# A push without the empty tree was refused

**Found by** a model testing from outside, with a hand-made pack.

**How it showed.** "missing necessary objects", where Git's server accepts the push.

**Cause.** Git knows the empty tree without storing it. The check of connectivity looked for it as for any other.

**Fix.** A line that needs it is given it, since libraries that clone do need it. That costs nothing.

**Test.** `TestAPushNeedNotSendTheEmptyTree`.
