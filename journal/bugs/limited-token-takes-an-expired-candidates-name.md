# A limited token's branch became trunk under an expired one's name

**Found by** a model that read the code.

**How it showed.** An administrator's branch expired, and a limited token made one of that name. Once the stand-in was deleted, clones checked that out.

**Cause.** Expiry leaves a branch among [the candidates](limited-token-chooses-what-clones-check-out.md).

**Fix.** A limited token's creation of a branch takes its name off that set.

**Cost.** While a branch stands in, a write to the index for each such push.

**Test.** `expired-candidate-does-not-stand-in.txtar`.
