# A refusal advised amending the queue's commit

- **Found by** `TestWhatIsTakenPassesTheJudgeAndWhatIsRefusedFailsIt`.
- **How it showed.** A squash quoted a secret from one of trunk's messages, and the pusher was told to amend a commit that it lacked.
- **Cause.** A refusal did not know who had made the commit.
- **Fix.** It names the pushed commit from which the queue made it, and advises `-o merge`. It does not say which part of a squash is quoted.
- **Test.** `rules-for-the-queue.txtar`.
- **Cost.** None.
