# A mirror of an empty server kept the wrong trunk

**How it showed.** A model testing 065f5527 from outside found it. The default branch came later, and did not become trunk.

**Cause.** Trunk was chosen only in the first round.

**Fix.** It is chosen for as long as the repository is empty.

**Cost.** None.

**Test.** `mirror-finds-trunk.txtar`.
