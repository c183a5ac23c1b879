# SSH rekeys, peers' handshakes and webhooks' bodies were not counted

- **Found by** a model reading the code.
- **How it showed.** Only in tests. None was shown to end a node.
- **Cause.** An offer of algorithms swells after a login as it does before one. The peers' port had a lobby but did not weigh what it read. A webhook's body was encoded without a charge.
- **Fix.** An SSH connection counts as its unread bytes and 18 times its longest packet. Peers' handshakes share 128 MiB. A body counts until its receiver answers. See [one-allowance](../one-allowance.md).
- **Test.** `TestALongSSHPacketCountsForWhatItMayBecome`, `TestAHandshakeIsWeighedAndWhatFollowsIsNot`, `TestABodyIsChargedForUntilItsReceiverAnswers`.
- **Cost.** A full node closes the SSH connections of heavy keys. A push event's JSON no longer escapes `<`, `>` and `&`.
