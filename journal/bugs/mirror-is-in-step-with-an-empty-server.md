# A mirror was in step with an empty server

**How it showed.** A model testing 18740ce7 from outside found it. `--push` sent nothing to a server that had been made again, and named nothing.

**Cause.** Each absent ref was taken for one that had been deleted there, and was ignored.

**Fix.** A server with no branch gets every chosen ref. Otherwise such a ref is named, and trunk counts as behind.

**Cost.** A branch that went out and was deleted there is named until it is deleted here.

**Test.** `mirror-destroys-only-on-proof.txtar`.
