# A restore that did not fit kept every disk nearly full

- **Found by** the fault checker's `cramped`, which broke `recovery` once [health counted the refusal of large packs](can-stop-overlooks-a-disk-that-refuses-large-packs.md).
- **How it showed.** All three disks were nearly full for over 90 s, and 1,720 pushes were refused for space. 065f5527 refused as many, but called itself healthy.
- **Cause.** A restore stopped at the same mark as large pushes and repairs. One that does not fit tries again and again, so it took each byte that was freed.
- **Fix.** A restore stops 32 MiB sooner than they do, whatever the size of its packs. Its refusal no longer makes a gateway avoid that node.
- **What failed.** A margin of a quarter of the reserve. Garbage makes way only as the room for large packs runs short, so garbage alone could then keep a restore out.
  In `cramped` none went early within ten minutes.
- **Cost.** A restore needs 32 MiB more on each disk. Nodes of 065f5527 keep the old mark.
- **Tests.** `TestARestoreThatDoesNotFitLeavesRoomForLargePushes` and `make faults ONLY=cramped`.
