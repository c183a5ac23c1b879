# On busy cores, a redundancy check outlasted 30 s

- **Found by** `make faults ONLY=nine`, by the rule `recovery`, after 22 minutes of load.
- **How it showed.** After a node was restarted in its right zone, `status` still said that no slot had been checked. Nothing was short of a copy.
- **Cause.** A shard with 256 slots or fewer asked for one page of the census, then asked the disks about it, and only then for the next. A pass took 25 s. One that began as a node restarted did not ask that node again, and so was wasted.
- **Fix.** A pass has about eight pages under way. What they find is still repaired and attested together.
- **Cost.** Up to eight times as many calls for a pass over few packs. `nine` has not run since.
- **Test.** `TestAPassOverAQuarterOfTheSlotsHasEightPagesUnderWay`.
