# A slow clone failed if its packs were compacted and their nodes then removed

**Who found it.** A model testing 0.5 from outside.

**How it showed.** A slow clone of twelve branches began, and further pushes had their packs compacted. The three nodes that held the old packs were then removed,
each while the cluster was healthy. The clone failed with "pack no longer exists". No history was lost.

**Cause.** A reader's lease keeps the pin of the packs that compaction replaced. But the census leaves such pins out, so no repair copies their packs, and no drain waited for them.

**Fix.** A drain waits while its node has the last copy of such a pack. A lease is written after 30 s as a rule, so while any node is leaving it is written after one, and a removal need not wait to learn of readers.
With that alone the clone still failed, since a reader sought a moved pack only on nodes that were staying. It now asks leaving ones too.

To count leased pins in the census would change the tables between two releases that run together, and would copy an hour's garbage.

**Cost.** Each drain ends with one scan of the pins. A slow reader can hold up the removal of the last such node for as long as its lease lasts, unless the node is stopped. A disk that dies still takes its copies with it.
A gateway of 0.5 takes its lease late, and does not ask a leaving node.

**Tests.** `TestARemovalWaitsForAReaderOnlyIfItHasTheLastCopyOfAReplacedPack`, `TestAReaderTakesItsLeaseAtOnceWhileANodeIsLeaving` and `TestASlowReaderFindsAPackThatOnlyALeavingNodeHas`.
