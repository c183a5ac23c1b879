# The program of 0.4 saved a SHA-256 backup that restored nothing

- **Found by** a model testing from outside. It is a loss.
- **How it showed.** Against nodes of 0.5, the old program's backup exited 0, and so did `verify` and `restore`. The restored refs had ids of 40 digits, and could not be cloned.
- **Cause.** The steps of a backup state no release, and the old program's decoder cut 32 bytes to 20 in silence.
- **Fix.** A node describes a SHA-256 repository only to a program that sends the key `Processes`, as every one since 0.5 does, and restores no tip of the wrong width.
  Such a backup that exists already is known by its manifest alone, since 0.5 gives SHA-256 a format of its own. `backups list`, `verify` and `restore` call it damaged, and the next backup copies everything.
- **What is left.** Its slices are whole, so a restore could find each id again among their roots. That needs the client to read packs, and was not built. If it is the only copy, the repository is lost until then.
- **Tests.** `TestOnlyAProgramThatKnowsSHA256IsToldOfSuchARepository`, `TestABackupWhoseIDsWereCutShortIsNeitherVerifiedNorRestored`.
