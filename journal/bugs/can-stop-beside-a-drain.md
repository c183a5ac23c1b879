# `can-stop` said yes while another member of the same group was draining

**How it showed.** By reading, and then in a test: of three nodes with only the `refs` role, one could be stopped while
another was stopping.

**Cause.** A member serves until the end of its node's drain, so it counted as a voter to spare. On nodes that store
packs, the rule for packs hid this.

**Fix.** A voter counts only if its node is neither stopping nor cut off.

**Cost.** A node that is cut off holds up the restart of others in its groups, even if it still votes.

**Test.** `TestAVoterOnANodeThatIsGoingIsNotOneToSpare` in `internal/cluster/catalog/health_test.go`.
