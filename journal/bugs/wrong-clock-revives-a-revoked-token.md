# One wrong clock brought a revoked token back

**Found by** a model testing from outside. 0.5 has it too.

**How it showed.** After a power cut, one node's clock was 15 days fast, and two nodes compared clocks before the third was up. A token was revoked then. Another, revoked earlier, could push again for good.

**Cause.** While two clocks disagree, `clock.Now` is the later. Each revocation swept away the spent ones by that, and not by `clock.Since`.

**Fix.** It goes by `Since`. A node that cannot tell the time also compares again twice a second, where it waited for the next epoch.

**Cost.** Those calls, while a clock is wrong and the third is away. A revocation that was swept cannot be found again.

**Test.** `TestARevocationIsNotSweptByTheLaterOfTwoClocks`.
