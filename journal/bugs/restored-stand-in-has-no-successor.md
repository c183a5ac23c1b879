# A restored stand-in has no successor

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** A repository whose trunk only stood in was restored, and that branch was then deleted. The push said that clones had nothing to check out, though another branch was listed.

**Cause.** [The candidates](limited-token-chooses-what-clones-check-out.md) are hints in the index, and a backup has none of those.

**Fix.** A backup saves them with the settings, and the last step of a restore puts them in the index. To note every restored branch would let a limited token's become trunk.

**Cost.** While a branch stands in, a backup reads the index.

**A limit** for the branches that 065f5527 created. An unlimited token, and a limited one that it has minted, leave the same record, and 065f5527 noted nothing else.
One of those branches may follow the stand-in and the other may not, so no migration can choose. Push to a listed branch with a credential that is not, or run `coppice repo rename-trunk`. [A script](../../test/bugs/old-branch-succeeds-no-stand-in.sh) shows it.

**Test.** `restored-stand-in-has-a-successor.txtar`.
