# A node that lost its folder `scratch` failed every large push until a restart

**How it showed.** The folder was deleted under a running node, and each push of over 1 MiB was told that the server had failed.

**Cause.** The folder was made only at the start.

**Fix.** Whatever needs a temporary file makes the folder again if it is missing.

**Cost.** None.

**Test.** `TestARunningNodeMayLoseItsCaches` in `test/operations`.
