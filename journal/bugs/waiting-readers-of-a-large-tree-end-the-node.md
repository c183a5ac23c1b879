# Readers that waited with a large tree ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** 64 requests asked for the tarball of one folder of 111 MB. The node passed 4 GiB.
- **Cause.** Each read the tree, and only then waited for a permit to keep it.
- **Fix.** objectdb charges before it inflates, and the charge lasts until the request ends unless the caller says otherwise. See [one-allowance](../one-allowance.md).
- **Test.** `TestARequestThatWaitsForAPermitHasReadNothing`.
- **Cost.** None known.
