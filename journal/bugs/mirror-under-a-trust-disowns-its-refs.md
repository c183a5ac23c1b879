# A mirror with an OpenID token disowned its refs

**How it showed.** A model testing 065f5527 from outside found it. It took them for refs that were made here.

**Cause.** Such a token's pushes are recorded under its subject, and not the mirror's user name.

**Fix.** The mirror refuses a credential with a subject.

**Cost.** A job needs a stored token to run a mirror.

**Test.** `TestAMirrorSaysWhyItCannotUseANode`.
