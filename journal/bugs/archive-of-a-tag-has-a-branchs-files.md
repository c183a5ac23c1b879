# The archive of a tag had a branch's files

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** With a tag and a branch both called 1.0, a fetch got the tag, and archives and the API got the branch.
- **Cause.** `meanings` had an order of its own, with branches first.
- **Fix.** It has Git's order. The console's links name branches in full.
- **Test.** `TestANameMeansWhatItDoesToGit`, with seeded namesakes.
- **Cost.** A branch's short name takes three reads of one shard, where it took one.
