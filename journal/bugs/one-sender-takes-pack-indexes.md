# One credential could have every other's large push refused as busy

**How it showed.** By reading: two unfinished packs of four million objects and thirty of 170,000 are within a credential's
memory permits, and take over 1 GiB.

**Cause.** The indexes of incoming packs share 1 GiB on a node. A push of over 4,096 objects that finds none left is refused,
and nothing bounded one credential's part.

**Fix.** A credential may have three quarters of it.

**Cost.** A credential's pushes are refused as busy at about eight million objects under way on one node, and not eleven.

**Test.** `TestOneCredentialLeavesRoomForOthersPacks` in `internal/service/push`.
