# A disk of the history that a restore gave up can be elected (open)

**Found by** a model testing from outside. It is a loss, and 0.5 has it too.

**How it showed.** Three nodes were restored from Monday's disk snapshots, and took pushes. All stopped, and one came back with Tuesday's disk. Of 13 acknowledged tips, 6 to 9 were gone, and `status` said healthy.

**Cause.** To the nodes a restore is only a restart, so it makes no jump. Both histories then have the same terms. Tuesday's log is the longer, so it seems to hold the others', and Raft splices the two.

**Open.** No fix was tried. A restart could skip a random number of terms, but a lane has only 4,096, so histories would still meet. A random word in each term's first entry, kept in `Terms`, would tell them apart. That changes what is stored, and the rejoin's model.

**Test.** [A script](../../test/bugs/disk-from-before-a-restore-is-elected.sh), which is expected to fail.
