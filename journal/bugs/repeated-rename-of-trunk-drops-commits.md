# A rename of trunk that was run again made a stale branch trunk

**Found by.** A model testing 065f5527 from outside.

**How it showed.** The first try was cut off after it had created the branch. A push to trunk was acknowledged. The second try succeeded, and a clone lacked the
push. On a busy `--queue-only` trunk even a first try could not follow.

**Cause.** Nothing remembered why the branch was there, so the second try took it for the operator's choice. The last step was a plain swap, which the rule that
the branch had just been given refused.

**Fix.** The rename notes a `TrunkCopy` in the catalog before it creates the branch, and clears it once the new trunk has followed the old. That swap passes the
gates of trunk, since its commit was trunk. To refuse any branch that is behind was rejected, since making such a branch trunk is documented.

**Cost.** Two more changes of the catalog for each rename. A node of 065f5527 ignores the note.

**Test.** `TestARenameOfTrunkThatIsRunAgainTakesWhatLandedMeanwhile`.
