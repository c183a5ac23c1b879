# Long reasons stop a checked queue

**Found by** a model testing 065f5527 from outside.

**How it showed.** Forty conflicting changes with long paths were never dropped, and a sound change behind them never landed.

**Cause.** Outcomes were saved 21 at a time, whatever their size, and these did not fit one transaction.

**Fix.** A transaction ends by bytes as well as by steps.

**Test.** `TestManyLongReasonsHoldUpNoOtherChange`.

**Cost.** None.
