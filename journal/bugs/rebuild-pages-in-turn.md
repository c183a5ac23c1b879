# After a blackout, no node was ready until the load stopped

- **Found by** the fault checker's `five-replicas`, in two runs of two.
- **How it showed.** All five nodes served again 7 s after their start, but the first was ready after 48 s.
- **Cause.** We had `/readyz` say what it waits for, and took the goroutines of a younger cluster after a blackout. Every node waited for its packs, though the old cluster's
  logs show none fetched. Those that we looked at were going through the census, one page after another, and each page queued behind clients' requests. Our first guess, the index, was not borne out there.
- **Fix.** A rebuild pages through eight lots of slots side by side.
- **Cost.** A node that starts has up to eight times as many pages in memory.
- **Test.** `TestAReplicaRebuildDoesNotWaitForEachPageInTurn`.
