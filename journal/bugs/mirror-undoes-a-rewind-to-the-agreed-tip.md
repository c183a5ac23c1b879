# A mirror undoes a rewind to the agreed tip

**Found by** a model testing from outside.

**How it showed.** Between two rounds, a commit was pushed to both servers and forced off here. The next round put it back.

**Cause.** `readRecords` takes a ref that is at the agreed tip for unmoved, and skips its log.

**Still open.** No fix has been tried. Read the log whenever the last pusher is not the mirror.

**Test.** [The script](../../test/bugs/mirror-undoes-a-rewind-to-the-agreed-tip.sh).
