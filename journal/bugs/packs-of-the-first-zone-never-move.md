# A first zone's packs never moved

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** A cluster in one zone gained two more. Its large packs kept four copies, none left the old nodes, and it was never balanced.

**Cause.** Repair lists a copy in a second zone last. The mover took the last copy for the surplus, and was rightly refused after every scan.

**Fix.** The surplus is the last copy whose loss leaves enough zones. A pack that lists a dead or leaving node is left to repair.

**Cost.** None.

**Test.** `TestASurplusCopyIsChosenByItsZone`.
