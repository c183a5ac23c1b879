# A mend from an undone future's backup broke a sound branch

**Found by** a model testing the first fix from outside.

**How it showed.** Trunk was filled with the same commits in another order. A branch that borrowed a prefix then lacked its parent, and no clone could mend that.

**Cause.** A doubted slice was verified only against its own line.

**Fix.** It is verified against each borrower too, unless that covers all of it. A tip must also reach all that its record says it covers.

**Test.** `TestAMendKeepsTheOrderThatABorrowerReliesOn`, `TestAMendPutsNoCommitsInAnOrderThatABorrowerDoesNotHave`.

**Cost.** A pass through the refs for each doubted slice of a shared line. Among millions of refs, a small slice's minute may not be enough, and the mend then fails.
