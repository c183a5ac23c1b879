# A push's later ref rested on a pack that had been compacted away

- **Found by** the fault checker's `five-replicas`, under the rule `gentle`.
- **How it showed.** A push of three refs took 17 s during a resize. One branch was made, and the other failed with "the server failed". The log said that a pack of the first no longer existed.
- **Cause.** A push remembers the line on which it has put each commit. Each new attempt began from fresh records, but for those lines. So a push that outlasted the grace period could never finish.
- **Fix.** Once a build has met an old record, those lines are read again. If one has lost its ref, the commits come from the client's pack.
- **Cost.** One more read for each such commit, in such a push alone.
- **Test.** `TestALaterRefOfAPushOutlivesThePackOfAnEarlierOne`.
