# A full node was ready, but refused pushes

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** With one full disk among three, every push of over 1 MiB through that node was refused for space.
- **Cause.** A push waits on its gateway's own disk while it is checked.
- **Fix.** A gateway whose disk is nearly full spools the push on the pack nodes, as it did the end of a huge one. To call itself not ready would keep deletions out once all disks are full.
- **Test.** `TestAGatewayWhoseDiskIsFullSpoolsAPushOnThePackNodes`.
- **Cost.** Such a push is written to the nodes twice. Two kinds are still refused, with the same message: one with over 1 MiB of trees or index, which wait on the gateway's disk too, and one that outgrows a disk which had room when it began.
