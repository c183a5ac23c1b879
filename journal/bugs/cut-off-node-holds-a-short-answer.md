# A node that had just been cut off took 36 s to refuse a request

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** `repo list` hung past the 30 s that are promised.

**Cause.** The pause that lets a download outlast an election also held answers that had not begun.

**Fix.** Those pause for at most 10 s.

**Test.** `TestANodeThatIsCutOffAfterItAdmittedACallRefusesItInTime`.
