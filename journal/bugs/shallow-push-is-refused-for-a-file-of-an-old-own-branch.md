# A shallow push was refused for a file of an old branch of its own

**Found by** a model testing from outside.

**How it showed.** A user with 1,101 unlisted branches took a file from her oldest, in a shallow clone. Each push was refused with "missing necessary objects".

**Cause.** A shallow Git leaves out whatever any shown tip has. A push is shown all its caller's refs, but searched only the latest 1,000, or 16 in an outage.

**Fix.** A push that still lacks an object searches all of them, unless a missing parent or a lost pack explains the lack.

**Cost.** Such a push may spend up to 1.4 GiB of its budget, for 50,000 refs.

**Test.** `TestAPushMayRestOnAnyOfTheCallersOwnRefs`.
