# Requests that waited for the indexer kept everyone else out

- **Found by** a look at the requests under way in a fault run.
- **How it showed.** While the indexer was behind, as after a blackout, requests that did not need it were refused as overloaded.
- **Cause.** A search for an unknown id waits up to 30 s for the indexer, and kept its permit meanwhile.
- **Fix.** It gives its permits back, and takes a place in a queue for such requests, as one that waits for the bucket does.
- **Cost.** Up to 512 more requests may be under way on a node.
- **Test.** `TestALateIndexerDelaysOnlyThoseWhoNeedIt`.
