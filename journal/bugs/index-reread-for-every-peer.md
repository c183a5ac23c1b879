# When many nodes joined, anti-entropy took a third of the machine

**How it showed.** Five nodes joined five on 8 cores, with 290,000 index entries, and the cluster was healthy after 48 s. In a profile, the index and
its Pebble had 41% of the cores, and digests alone 10%.

**Cause.** Both ends read a partition again for every peer that it was compared with. Four peers at a time sent a new node the same sets. Each former
owner then wrote all its sets to every owner, who had them already. And every read sorted a set that had one part.

**Fix.** A digest is kept until its partition changes. Peers are compared with at once only as far as their partitions differ. A set that is handed over is
written only if it is news, and one part is not merged. A wiped node also no longer reads each record a second time before it copies that record's packs.
Answering for digests fell from 4.9% of the cores to 2.1%. No run compared the time to health at the same age of cluster.

**Cost.** A new field in `index.put`, which an older node ignores.

**Test.** `TestAPartitionIsDigestedOnceForEachChange` and `TestAWholeSetIsWrittenOnlyIfItIsNews` in `internal/store/index`.
