# Cut off node tells a revoked token its grant

**Found by** a model testing 065f5527 from outside.

**How it showed.** A node that was cut off told a revoked token its repositories and patterns.

**Cause.** `whoami` asked for no proof that the node was in touch.

**Fix.** It does, except of an administrator, whose grant names nothing. The console needs that answer to show an outage's status.

**Test.** `TestANodeThatIsCutOffTellsNoTokenItsRepositories`.

**Cost.** Other tokens get 503 on such a node.
