# A mirror cannot push out with a reader's token

**Found by** a model testing from outside. It was new after 065f5527.

**How it shows.** `--push` holds a ref that its token may not change, once an administrator's mirror has agreed on it.

**Cause.** A mirror must put the agreement in doubt before it sends, and that token cannot.

**Fix.** It also sent refs that had no agreement yet, and could record none. Now `--push` refuses a reader's token at the start, and sends no ref outside a narrow token's grant.

Such a token still cannot send. To send anyway would leave a sure agreement on a stale tip, which is [an earlier bug](mirror-goes-by-a-stale-agreement.md): each round would
resend a commit that the old server had dropped, and another mirror would bring back one that was dropped here. To let a reader raise the doubt would let any reader hold up a mirror.
A fast-forward is no exception, by reasoning: once the old server drops it, both tips and the agreement are just as before it was sent, so [it would go out again](mirror-undoes-old-servers-push.md).
A note in the mirror's cache would be lost with that, and no other mirror would see it.

**Test.** `mirror-pushes-only-what-its-token-may-change.txtar`.
