# A scan that spanned a purge undid it

- **Found by** a model testing c794797d from outside.
- **How it showed.** Purged commits could be fetched again until the next round of retirement.
- **Cause.** The round saw a borrower before its purge and the lender after, and so eased the lender's mark.
- **Fix.** A mark is eased only at the count of purges at which the scan began, under the policy watermark. A purge hides once more after raising that.
- **Test.** `TestAScanThatSpansAPurgeShowsNothingAgain`.
- **Cost.** A slow writer's mark waits another round after a purge. A shared line's purge takes one more scan.
