# A lost pack of the ref log could be neither mended nor given up

**How it showed.** Every pack was lost, and was mended from a complete clone. `coppice mend` still failed, and said to
delete the "ref" `~log/1070`. The cluster stayed "repairing" until the log's retention had passed.

**Cause.** No clone has the log, and only age took a pack out of an archive. Repair, rebuilding and draining all waited
for it.

**Fix.** `coppice mend` gives up such a pack, by a request of its own, and says how far it went. A pack is also
marked as lost while its nodes are merely dead, so no worker does this, and nor does an import. Each node that the pack
lists must first deny having it, unless the operator is removing that node.

**Cost.** One more route in the API. The entries are gone, and the log does not show where they were.

**Test.** `TestALostPackOfTheLogIsGivenUpOnlyIfNoMemberMayHaveIt` in `internal/maintain/mend`, and
`test/scenarios/testdata/ref-log-archive.txtar`.

**Found by** the review of bd82da2.
