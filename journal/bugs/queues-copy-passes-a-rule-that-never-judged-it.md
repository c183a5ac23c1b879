# The queue's copy passed a rule that had never judged it

- **Found by** a model testing c794797d from outside.
- **How it showed.** A commit that was squashed while a rule only logged later passed `--signed-by` and `--message`.
- **Cause.** The queue's signature was taken as proof that today's rules had been applied.
- **Fix.** No copy is vouched for. Off trunk, the queue applies those rules to what it makes. To sign the rules' ids instead would strand sound copies at each `--replace`.
- **Test.** `rules-for-the-queue.txtar`, `TestWhatTheQueueMakesIsJudgedAndCanBeBuiltOn`.
- **Cost.** Under `--signed-by`, other branches take only fast-forwards and `-o merge`. Copies that are there already need an exempt credential.
