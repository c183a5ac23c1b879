# A rule spent the budget of sound pushes

- **Found by** a model testing c794797d from outside.
- **How it showed.** `--secrets` had many tags, or a long change, refused as too costly, even with `--log-only`.
- **Cause.** Each ref searched the same files again, and so did the queue. Each could also take the whole allowance for logging.
- **Fix.** A push remembers up to 16,384 files with no secret at all, and a change carries that list to the queue. Rules that log have one allowance for each push, beside its own.
- **Test.** `TestRulesDoNotSpendTheBudgetOfAPushOfManyRefs`, `TestTheQueueDoesNotSearchAgainWhatHadNoSecret`.
- **Cost.** A push may do 1 GiB more work under a rule that logs, and a candidate 4 GiB more under `--secrets`.
