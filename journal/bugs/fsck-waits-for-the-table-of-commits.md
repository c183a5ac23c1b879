# Under load, fsck spent its time waiting for the table of commits

**Found by** `make faults ONLY=three`, by the rule `repair`: an `fsck` of 1,594 refs took over 90 s.

**Cause,** from the stacks of a later run. Each stretch of a line asked the shard whether its table had those commits, and kept its place among the verifications until the answer came.
That was so for 51 of the 100 places, while 940 refs waited for the memory that such lines held. The shard answered only once it had read every line that was queued before the query, of any ref,
or after 100 ms. Under load some line is always queued. With tiny limits a stretch is four commits, so a line made many such calls.

**Fix.** A line is looked for in the table after it has been verified, and has given up its places and its memory. A query about one ref waits only for that ref's lines.

**Test.** `TestNoVerificationWaitsForTheTableOfCommits`, `TestAQueryOfOneRefIsHeldUpByNoOthersLines`.
