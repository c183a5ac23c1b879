# On a link of 12 Mbit/s or less, a rebuild can get nowhere

This bug is open.

**How it showed.** A wiped node needed 20 packs of 3 MB. After 69 s it said that it was ready, and after 200 s it still had none of them. `coppice status` rightly
said `rebuilding`. At 20 Mbit/s it got them all. A tester of recovery found it.

**Cause,** by reading. A node keeps at least 16 MiB of calls in flight. On such a link they time out together, and one failed chunk drops the whole copy.
The workers' repair, which is the fallback, has no window at all.

**Fix.** None was tried. The window could shrink to one chunk when calls time out, and bound repair too.

**Cost.** None.

**Test.** `TestAWindowHoldsNoMoreThanAVerySlowLinkCarriesBeforeCallsTimeOut` in `internal/store/packstore/nodes`, which is expected to fail. It shows the window, and not the whole rebuild.
