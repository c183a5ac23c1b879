# Just after a cut, a fetch could miss a name that was fetched beyond it

**Found by** a model testing [exact listings](../exact-listings.md) from outside.

**How it shows.** Two nodes of nine are cut off, and a user fetches an unlisted branch by name through one of them. In the first second or so after the cut ends, a plain fetch through another node
succeeds without that branch, so `--prune` drops its tracking ref. The next fetch lists it again.

**Cause.** A fetch took a lone replica's answer, which is fixed, and the symptom stayed. We infer that the rest is the sloppy quorum: the name lies on one owner and a fallback replica, both of which the reader
still takes for down, and the other two owners make a quorum without it.

**How it ended.** [Names](../names.md) are now written to and read from majorities of one shard's members, which always meet.

**Test.** `TestANameOnAnyMajorityIsFoundByEveryRead`, and the fault rule `named`.
