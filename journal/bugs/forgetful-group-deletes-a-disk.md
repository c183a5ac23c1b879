# A group that had resumed from old disks had a sound member's data deleted

**How it showed.** A former member and a restored disk [resumed an old group](old-majority-out-of-reach.md) on trust. A member
of both the old group and the present one then asked their leader for admission. It deleted its data, and with it
acknowledged writes that the old group lacked.

**Cause.** The leader knew the member's ID and recovery epoch, and so said that the group had all of its data.

**Fix.** A disk that names a member of whom the leader has never heard is set aside.

**Cost.** None.

**Test.** `TestAGroupThatHasForgottenAMemberHasNoDiskDeleted` in `internal/cluster/etcdgroup/former_test.go`.
