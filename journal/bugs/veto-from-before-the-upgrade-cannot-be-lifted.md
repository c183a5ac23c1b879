# A veto from 0.4 could not be lifted

**Found by** a model testing from outside.

**How it showed.** A reviewer with an issuer's token passed the commit again, and it was still rejected.

**Cause.** 0.4 kept no subject, so the veto belonged to the trust itself, which no one can be.

**Fix.** Any later status from that trust lifts a veto that has no subject, as under 0.4.

**Test.** `TestAVetoOfRelease4IsLiftedByAnyHolderOfItsTrust`.
