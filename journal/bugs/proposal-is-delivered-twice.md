# A forwarded proposal could be appended twice

**Found by** a model reading the transport.

**How it showed.** It did not. A follower forwards a creation, the link fails after delivery, and the branch is deleted within seconds. The second copy then finds the key absent again.

**Cause.** After a failed delivery, the transport sent the whole batch again by the peer's own link. Raft knows every repeated message but a proposal.

**Fix.** A proposal is sent once. If there is no link to the leader it goes by the leader's link at once, and never as a second try.

**Cost.** A large proposal from a follower that cannot dial its leader is lost, and its caller tries again.

**Test.** `TestAProposalIsNotSentAgainAfterAFailedDelivery` in `internal/cluster/etcdgroup`.
