# Old policy command drops required checks

**Found by** a model testing 065f5527 from outside.

**How it showed.** Any change of policy by the program of 2f65cbc dropped every check.

**Cause.** That program sends the policy back without the fields that it does not know.

**Fix.** To remove the last check takes `?drop_checks=true`. It is a parameter, since nodes of 065f5527 refuse an unknown field.

**Test.** `TestAPolicyLosesItsLastCheckOnlyOnPurpose`.

**Cost.** The program of 065f5527 cannot remove the last check.
