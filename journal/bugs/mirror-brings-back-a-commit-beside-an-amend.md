# A mirror brought back a dropped commit under an amended one

**How it showed.** A model testing 18740ce7 from outside found it. One side went back two commits, the other amended the last, and both got the first again.

**Cause.** A rewind was noticed only if the later tip reached the agreed one.

**Fix.** A ref is held if its earlier tip does not reach the agreed one, unless the later merges the two.

**Cost.** It is held even if both sides dropped the same commits.

**Test.** `mirror-destroys-only-on-proof.txtar`.
