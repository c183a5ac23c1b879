# The service was not told what the queue merged

- **Found by** a model testing c794797d from outside.
- **How it showed.** A merge followed a rename into a folder that the operator's service guards.
- **Cause.** The service is asked only about the commits as they were pushed.
- **Fix.** While one binds a change, the queue refuses a result that changes a path which no pushed commit changes. To ask again would hold up the queue for 5 s.
- **Test.** `TestAMergeChangesNoPathThatTheServiceWasNotShown`, `TestWhatTheQueueMakesIsJudgedAndCanBeBuiltOn`.
- **Cost.** A diff for each commit. Such a change must be rebased, even if the service would take it.
