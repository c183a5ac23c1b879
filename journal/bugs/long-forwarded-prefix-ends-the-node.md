# A long forwarded prefix ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** One GET of a tree of 100,000 files had an `X-Forwarded-Prefix` of 30,000 bytes. The node passed 4 GiB.
- **Cause.** The prefix is copied into every link, and an entry was charged as if its links were short.
- **Fix.** Each entry of a list is charged by its measured size before the next is made. A host or a prefix of over 300 bytes gets 431. See [one-allowance](../one-allowance.md).
- **Test.** `TestAHeadThatWouldSwellIsRefused`, and `TestEveryRouteAndGitCommandChargesForWhatItMakesOfACommit` with `many-names`.
- **Cost.** Answers are measured by reflection before they are encoded.
