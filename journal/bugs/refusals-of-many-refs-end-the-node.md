# The refusals of many refs ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Two pushes each deleted 310,000 refs that their token, which had 3 KB of patterns, could not change. The node passed 4 GiB.
- **Cause.** Each refusal quoted all the patterns and was copied, and the report was built whole.
- **Fix.** A repeated reason is made once, long patterns are not quoted, and the report is sent in pieces. See [one-allowance](../one-allowance.md).
- **Test.** `TestTheRefusalsOfManyRefsAreChargedFor`.
- **Cost.** The holder of a token with over 200 bytes of patterns must look them up.
