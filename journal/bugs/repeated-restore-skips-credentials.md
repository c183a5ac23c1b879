# A second restore, with `--credentials`, succeeded and restored none

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** An operator forgot the flag, and ran the restore again with it. That exited 0, and the token was still refused.

**Cause.** A restore passed for a repeat if the refs matched.

**Fix.** It must also match in its policy, its webhooks and any credentials that are asked for. Otherwise it is refused, with the reason.

**Test.** `TestARestoreThatAsksForMoreThanAFinishedOneGaveIsNoRepeat`.

**Cost.** A true repeat is refused too if the first restore warned that it left a credential out.
