# `recover --keep` hung, since the other history told the survivor that it had been removed

**Found by** `TestAMemberThatHasWhatAResumeLostStopsTheGroupUntilAnOperatorChooses/it_has_been_replaced`, on a busy machine.

**How it showed.** The kept node started alone, and stopped at once: "it was removed from the group". The group stayed stuck, and the call waited. Nothing was lost.

**Cause.** The survivor dials its former peers until it has applied their removal. One of the other history, which had replaced it, was still running, and answered 410. etcd stops at that.

**Fix.** A member that starts alone takes no peer's word that it is removed. Our first fix left the former peers out of its transport, and changed nothing: replaying the log adds them again.

**Test.** That test, run six at once at a load of 100 to 220. It hung in 32 runs of 72 before, and in none of 24 after. None shows it at will.
