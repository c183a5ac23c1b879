# The queue's merge commit was landed, and then refused

- **Found by** a model testing c794797d from outside.
- **How it showed.** After `-o merge` under `--signed-by`, no one could branch from the result, tag it or merge it.
- **Cause.** The queue signed no commit that stood for none.
- **Fix.** It signs its merge commits, and those alone pass the rules on messages and signatures, since both parents are judged.
- **Test.** `rules-for-the-queue.txtar`, `TestWhatTheQueueMakesIsJudgedAndCanBeBuiltOn`.
- **Cost.** One more header. Earlier merge commits need an exempt credential.
