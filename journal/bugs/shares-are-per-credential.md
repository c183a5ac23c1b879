# A greedy client can crowd out those who share its token, and with enough credentials can crowd out anyone

This bug is open for the users of one token, and for enough credentials together.

**How it showed.** Two users of one token kept all its permits for huge memory, and a third was refused after a minute. Two tokens did that to
everyone, and did the same with a node's downloads. Two subjects shut out the rest of their trust. Thirty tokens filled
[a listing's room](writers-pass-the-brim.md). With no quota, nothing counted what [a reader's invented names](invented-names-fill-the-index.md) left in the index.

**Cause.** Shares are by credential, since a user name proves nothing. Two shares, or a share and the reserve, made up a whole pool. Quotas are off by default.

**Fix.** Each pool that a client can keep has gained a part that only a caller with little can use. It is added to the pool, so no one is refused who was served before.

| Pool | What was added | Greedy callers that it takes to shut another out |
|---|---|---|
| Kept memory, huge and large | 1 and 8 [spare permits](../../docs/design/admission.md#fairness) | 3 and 10 tokens, up from 2 |
| Uploads, downloads, long pushes, streamed requests | an eighth as many again | dozens of tokens or subjects, up from 2 |
| A trust's open requests | 64 MiB, of which a subject may have 2 | about 32 subjects, up from 1 |
| Downloads of pack links | [narrow ones](shared-link-takes-the-downloads.md), for any link | no number, unless they have its credential and address |
| A listing | a 24th of the ceiling, in shares of one in 64 | hundreds of tokens, up from several |

Of kept memory each subject may have a quarter, and its trust three quarters. A credential that may only read has a quota of 10 GB a day unless one is set.
A writer has none, since it can store more by pushing.

No share can end the bug. A node cannot tell N greedy callers from N honest ones who are as slow, so it must serve each, and a finite pool runs out.
One token has any number of user names, so for its users N costs nothing. Only pre-emption is left, and it would end honest slow clones for whoever invents names.
In a listing, a ref counts as its last pusher's, so by reading two tokens can also go on for ever, if one takes over the other's refs.

The wrapper could now end any request, and [connections](../connections.md) are pre-empted so. For memory that was worked through and not built. If a waiter may end a request only of a credential
with two more permits than its own, the five huge permits take five tokens in place of three, and the users of one token gain nothing. If it may end the slowest, any token can end others' slow clones.

Since [one allowance](../one-allowance.md) bounds the sum, permits need not. A request whose turn has not come in a minute now goes on without a permit, if memory is free.
So to shut another out, greedy callers must really fill the allowance, and not only keep five permits with 17 MiB each. To skip the wait as well was worked through and not built:
twenty honest requests that grow side by side would each get a part, and none would finish.

A lower threshold for small requests was tried: twice what is free, in place of fifteen times. Three greedy tokens then left room for another's large request. But a token whose large requests had
their share got no small one through, so one user could shut out its fleet more easily, and a fourth token would still take the room. It was not kept.

**Cost.** Under such an attack a node may keep an eighth more in each pool, and a fifth huge request. A subject has one huge request at a time on a node.
A listing can reach eleven twelfths of its ceiling, so a node counts it at every 83rd creation and not every hundredth.
A reader's fetch reads the index when a gateway first meets an entry, and its filtered fetches do not go to a
branch's owner. One read token that fetches over a thousand different unlisted refs a second, for a day, needs a larger quota.

**Test.** These pass:

- `TestEachCallerWhoHasNoPermitGetsOneSpare` in `internal/support/admit`;
- `TestTwoGreedyTokensLeaveMemoryForAnother` and the two beside it, in `internal/support/budget`;
- `TestTwoOfAnIssuersTokensCannotShutTheOthersOut`, the one after it, and `TestWhatInventedUserNamesStoreIsBoundedThoughNoQuotaIsSet`, in `internal/server/gateway`;
- `TestTwoCredentialsCannotTakeEveryDownload` and the one after it, in `internal/service/fetch`;
- `TestCredentialsTogetherLeaveRoomInAListingForAnother` in `internal/service/advertise`.

`TestCallersWhoReallyFillTheAllowanceLeaveAnotherRoomToKeepMuch` in `internal/support/budget` and `TestAnyNumberOfCredentialsLeaveRoomInAListingForAnother` in
`internal/service/advertise` are expected to fail.
