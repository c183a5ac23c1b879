# Four slow deletions shut everyone out of trunk

**How it showed.** A writer opened four pushes that deleted trunk, and went on sending their bodies at 2 KiB/s. Every
push to trunk through that node then failed as overloaded, even after the token was revoked.

**Cause.** A push with no pack takes the permits of a short request. The gateway read the rest of its body before it
gave those back, and nothing ended that reading.

**Fix.** The permits go back first. Each read of a body over HTTP also checks that the credential has not been revoked.

**Cost.** A client whose token is revoked during an upload may see a broken connection in place of the reason.

**Test.** `TestADrippingDeletionKeepsNoPermitAndEndsWithItsCredential` in `internal/server/gateway`.

**Found by** the review of bd82da2.
