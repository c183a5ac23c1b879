# The guide's CI never tested a change that was pushed again

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** After a run died, the change stayed pending until its time-out, even if it was withdrawn and pushed again.
- **Cause.** The loop marked a commit as tested before it tested it.
- **Fix.** It marks the candidate's ref, once the report has succeeded.
- **Test.** The script that found it runs the guide's loop as written.
- **Cost.** None.
