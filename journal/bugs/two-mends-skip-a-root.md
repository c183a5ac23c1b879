# Two mends at once could leave a branch that was fetched without one of its commits

**How it showed.** A branch rested on two lost packs. Their mends overlapped, and one chose an order that the branch did not fit.
Both succeeded, and a fetch of the branch then lacked a commit, with no pack marked as lost.

**Cause.** A mend passes over a root that rests on a second lost pack, and leaves it to the mend of that pack. Each left it to the
other.

**Fix.** A line is mended only once all its bases are sound, and not just those of its gap. After its check, a mend of a borrowed
line fences in an epoch of its own, and sees that no other base of its borrowers has been mended meanwhile.

**Cost.** One more fence for such a line. One of two mends that overlap starts again. An early gap of a line waits for a base that
only its later commits need.

**Test.** `TestTwoMendsAtOnceDoNotBothPassOverARoot` in `internal/maintain/mend`.
