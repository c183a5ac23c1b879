# The program of 0.4 saved a SHA-256 backup that restored nothing

- **Found by** a model testing from outside. It is a loss.
- **How it showed.** Against nodes of 0.5, the old program's backup exited 0, and so did `verify` and `restore`. The restored refs had ids of 40 digits, and could not be cloned.
- **Cause.** The steps of a backup state no release, and the old program's decoder cut 32 bytes to 20 in silence.
- **Fix.** A node describes a SHA-256 repository only to a program that sends the key `Processes`, as every one since 0.5 does, and restores no tip of the wrong width.
  Such a backup that exists already is known by its manifest alone, since 0.5 gives SHA-256 a format of its own. Its slices are whole, so `verify`, `restore` and `mend` find each id again among their objects.
  Their roots were not enough, since a tag may lead to a tree or a blob. If no object or several begin so, the backup is damaged. The next backup copies everything.
- **Cost.** Those commands first read the tables of every slice of such a backup.
- **Tests.** `TestOnlyAProgramThatKnowsSHA256IsToldOfSuchARepository`, `TestABackupWhoseIDsWereCutShortRestoresWhole`, `TestABackupWhoseIDsCannotBeWidenedIsNeitherVerifiedNorRestored`.
