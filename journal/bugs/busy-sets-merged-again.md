# When five nodes joined five, the index took a fifth of the nodes' time

**How it showed.** `five-replicas` was healthy 33 s after `resize-crash`, with every core full. Half of the index's share went on merging sets in Pebble.

**Cause.** A busy set, such as a view, differs between any two nodes. Each peer's whole copy was then written as one more operand, and every later digest or
comparison sorted them all. To compare a set of one entry took the same merge, and to look for an absent set merged its neighbour.

**Fix.** A node writes only the entries that it lacks, adds a few entries to a large set without comparing them, and seeks by the exact key. A merge
sorts only the small operands, and passes once through the largest.

**Cost.** None.

**Test.** `TestOnlyWhatIsNewsOfALargeSetIsWritten` in `internal/store/index`.
