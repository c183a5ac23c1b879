# Members called their files damaged after their disks had been full

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** Three disks were nearly full for a few seconds. Members then gave up sound files, and a group stayed stuck with room to spare.

**Cause.** etcd allocates the end of its log again as it starts, and panicked when that found no room. Its database stayed open and locked. The next inspection
timed out on the lock, and took every error for damage.

**Fix.** A lock, or a lack of room, memory, descriptors or permission, says nothing of the files, so the member counts as absent, and inspects them again.
A start that finds no room for its log waits
for some. If any other such failure leaves the database locked, the node exits, since etcd gives no way to close it.

**Cost.** That exit needs a service manager, as a failed write already does. A margin of room for stepping in was left out: it could keep a nearly full node's members from starting at all.

**Tests.** `TestADatabaseThatIsLockedIsNotCalledDamaged` and `TestOnlyALackOfRoomForTheLogIsWaitedOut`.
