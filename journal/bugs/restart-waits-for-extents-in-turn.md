# Restarted nodes waited for a push that committed its small extents one at a time

- **Found by** the fault run `outages` at a5dba143.
- **How it showed.** Two nodes were still rebuilding 30 s after an outage, with nothing to fetch. Their logs named two write leases. Pushes to those slots took 43 and 60 s, and the disks showed
  that the two packs had over 100 extents each.
- **Cause.** A node that restarts must outwait every write that began before it. An extent's commit waited for the one before, and on full cores each took about 0.4 s.
- **Fix.** Up to 16 commits run side by side, while their extents come to no more than 1 MiB.
- **Cost.** That much more memory for a write. Only tiny limits make so many small extents, so a usual node gains little. With tiny limits, on four idle nodes of a busy machine,
  a push of 2 MiB took 226 to 262 ms, and now takes 93 to 116.
- **Test.** `TestSmallExtentsAreCommittedSideBySideAndAnyFailureCounts`.
