# Refused pushes under invented user names filled a gateway's memory

**How it showed.** 11 MB of pushes that were all refused took a node past 2 GiB.

**Cause.** A push's names joined the view before any was checked, and the gateway's copies of views were bounded in
number but not in bytes.

**Fix.** A name joins a view only if its ref exists, or is about to. A generation of copies also ends at 64 MiB, and a
copy no longer keeps the replies that it was read from.

**Cost.** A push of several refs, or with no new commit, writes the view after its swaps, which is one trip more.

**Test.** `TestCopiesOfViewsAreBoundedInBytes` in `internal/service/advertise`, and
`test/scenarios/testdata/view-after-refusals.txtar`.

**Found by** the review of bd82da2.
