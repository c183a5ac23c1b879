# A wiped node fetched no pack until its groups had caught up

**How it showed.** As part of [slow recovery on full cores](bug-slow-recovery-on-full-cores.md).

**Cause.** The two were done in turn, though a replica rebuild's scan needs only the other members.

**Fix.** A wiped node makes its first try while its groups catch up. It is still not ready until they have.

**Cost.** None.

**Test.** None shows the order, and only `make faults` times it. A file in the place of a member's folder, and a lock on its database,
were both tried as ways to hold a member back, and the node got round each within seconds.
