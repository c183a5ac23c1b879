# Memory that a request keeps while it waits

**Problem.** The budget counted the objects that a request was working on. It did not count what the request kept while it
waited for its client, a turn or the landing queue. A model that had not written the budget read the code for such places, and
wrote a flood for each: `test/attacks/floods_test.go`. Every request in them is within every limit, and all come from one token.

| Flood | Before | After: peak of a node |
|---|---|---|
| gzipped wants, never finished | a bystander's push failed | 918 MiB |
| gzipped updates, never finished | a bystander's landing failed | 677 MiB |
| a million made-up ids | a bystander's push failed | 943 MiB |
| listings of 128,000 prefixes | a bystander's push failed | 597 MiB |
| stalled readers of a 64 MiB file that is stored as a delta | stopped past 2 GiB | 835 MiB |
| fetches of a merge of 64 MiB trees | stopped past 2 GiB | 874 MiB |
| landings of a stored 30 MiB commit | stopped past 2 GiB | 1,281 MiB |
| the same with 90 MiB, on six nodes | not run | 1,609 MiB |
| refs at the end of 32,000 tags | a bystander's p99 was 4.3 s | 245 MiB, and 0.2 s |
| pushes of 7,200 refs | a bystander's p99 was 5.5 s | 761 MiB, and 0.08 s |

One run each, on three nodes unless it says otherwise. The machine's load was 50 to 200, and most runs shared eight cores
with a second cluster under attack. So the memory is to be trusted, the waits are rough, and load may have had a part in the failures.

**Options.**

- *Hold it, in the same rooms.* There are eight. A client that sends 1 KiB a second would keep one for hours, and stop everyone
  on its token who has a large object to check.
- *One pool of bytes, which refuses when it is empty.* The index of a pushed pack had only that. One token could empty it.
- *Rooms of its own*, which was chosen. A slow client delays only other requests that keep over 2 MiB, and only those of its token.

Only the last was built. A stalled reader's rebuilt file goes to disk instead, since an honest clone may be slow for hours.

**Two semaphores went.** One bounded all deltas being applied, and one all objects being encoded. Both served in order of arrival,
and their holders waited for their credential's turn on a core, so everyone could be made to wait at the attacker's pace. That was
found by reading: the flood `large-deltas` made no one fail before the change.

**Wrong guesses.** Floods of huge commit messages and of merges of wide trees stayed under 800 MiB before any change. Unfinished packs
reached 1,356 MiB, and refused no one. Counting a request's lines as one byte of work each was too little: with that, a bystander's push still failed
beside the made-up ids, so each byte counts as eight.

**Work after the client has left.** Go's HTTP server notices a closed connection only once the body has been read. With rooms alone,
the nodes parsed unfinished requests for 20 s after their sender had gone. Asking the socket for `POLLRDHUP` made that 0.6 s. It does not
help when the close is queued behind data that the node has no room to receive. That may be why the floods of made-up ids, of prefixes and
(on six nodes) of refs still took 3 to 4 s to stop.
