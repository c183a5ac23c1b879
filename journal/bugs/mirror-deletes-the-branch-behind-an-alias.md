# To delete an alias deleted its target on the old server

**How it showed.** A model testing 065f5527 from outside found it. With `master` a symbolic ref to `main` there, to delete `master` here made `mirror --push master` delete `main`.

**Cause.** The listing kept only HEAD's link, and Git's server follows a symbolic ref that is pushed to.

**Fix.** The mirror never pushes to a symbolic ref. Version 0 of the protocol names none, and Git's trace says which version was spoken. There the mirror forces or deletes no ref that shares its tip with one that is not to change likewise.

**Cost.** In version 0, the deletion of a plain branch with another's tip is held too. A fast-forward of an alias there still moves its target, which loses nothing; to hold those would stop every branch that began at trunk's tip.

**Test.** `mirror-spares-aliases.txtar`.
