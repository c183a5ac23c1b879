# After `recover` and `mend`, a push to a broken branch was acknowledged and lacked objects

**How it showed.** A recovery made a shared line private again, which severed a branch that had borrowed it. The line was
mended, in another order, and a later push shared it again. The branch then took pushes, but could not be read.

**Cause.** The mend of a private line looks for no borrowers. To share the line made the old one's base valid again,
though its positions now held other roots.

**Fix.** A private line from before a recovery is not shared once it has had a lost pack (`DB.MayShare`). Its old borrowers stay
severed, so `fsck` names them and they can be pushed again.

**Cost.** A branch that is made from such a line copies it, however large it is.

**Test.** `TestNoPushRestsOnASeveredLineWhoseBaseHasSinceBeenMended` in `internal/maintain/mend`.
