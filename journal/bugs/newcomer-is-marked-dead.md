# A node was given up as dead in the moment that it joined

- **Found by** the logs of the fault checker's `five-replicas`.
- **How it showed.** A node was marked dead half a second after its first start, and for 2 s members and packs were placed as if it were.
- **Cause.** The controller counted the silence of a node that it had never heard from the start of its own term, and one ping then found the node not yet ready.
- **Fix.** Silence counts from when the controller first saw the node.
- **Cost.** None.
- **Test.** `TestANodeThatHasJustJoinedIsNotMarkedDead`.
