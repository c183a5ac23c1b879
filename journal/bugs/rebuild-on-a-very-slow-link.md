# On a link of 12 Mbit/s or less, a rebuild could get nowhere

**How it showed.** A wiped node needed 20 packs of 3 MB. After 69 s it said that it was ready, and after 200 s it still had none of them. `coppice status` rightly
said `rebuilding`. At 20 Mbit/s it got them all. A model testing recovery found it.

**Cause.** A node kept at least 16 MiB of calls in flight. On such a link they timed out together, and one failed chunk drops the whole copy.

**Fix.** The window starts at 4 MiB, and its floor is what arrives in 3 s, from 2 to 16 MiB. At 8 Mbit/s the node was then ready with all its packs after 109 s.
At 12 Mbit/s it took 46 s for 63 MB in small packs.

**Cost.** The first second of each rebuild is slower. Hedged calls still cross so slow a link twice, and under about 2 Mbit/s even the least window outlasts a call.

**Test.** `TestAWindowHoldsNoMoreThanAVerySlowLinkCarriesBeforeCallsTimeOut` in `internal/store/packstore/nodes`.
