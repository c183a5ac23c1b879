# A renewed token was advised to land its old version

**Found by** a model testing from outside.

**How it showed.** A task could not replace what its earlier token had queued. It was told to change the name, so both versions waited, and the old one landed.

**Cause.** The refusal was worded for a stranger whose name collides.

**Fix.** It now says that the token which minted both can act. Siblings still cannot replace each other, since a user name proves nothing.

**Test.** `TestARenewedTokenIsToldWhoCanReplaceItsChange`.
