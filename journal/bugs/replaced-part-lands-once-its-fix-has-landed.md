# A replaced commit lands once its fix has landed

**Found by** a model testing from outside.

**How it showed.** A stack on the first commit of a replaced version was refused while the new version waited. Once that had landed, the same push landed the old commit beside its fix.

**Cause.** [The earlier fix](first-commit-of-a-replaced-version-lands.md) looked only at changes that wait.

**Fix.** A push that has parts of other changes also reads what last landed under their names. It is refused if the branch has that and lacks the part, unless the push is built on what landed. That costs such a push one more read.

**Test.** `TestAStackOnAReplacedPartIsRefusedOnceTheNewVersionHasLanded`.
