# One flipped bit in a temporary file spoilt every copy of a pack

- **Found by** a model testing from outside, which flipped a bit of a node's open files. It is a loss.
- **How it showed.** A push of over 1 MiB was acknowledged, and could not be cloned through any node. A worker's compression likewise destroyed old, sound history of trunk. `status` said healthy.
- **Cause.** A push is checked as it arrives, and then copied from its spool. `pack.Writer` holds bytes back in a file too. Neither checked what it read back, and the pack store gave those bytes fresh checksums.
- **Fix.** `space.Scratch` is the only kind of temporary file. It is append-only, and keeps a CRC-32C of each 4 KiB in memory. That covers a fetch's plans and the distant cache's spool too.
- **Cost.** A thousandth of a file's size in memory, and one more copy of what is read. A push of under 1 MiB has no such file. Packs that were spoilt are found by `coppice fsck`, and cannot be put right from the cluster.
- **Tests.** `TestAScratchFileGivesBackWhatWasWrittenOrAnError`, `TestAPackThatIsDamagedAfterItsCheckIsNotCopied`, `TestWhatIsDamagedWhileItIsHeldBackGoesIntoNoPack`.
