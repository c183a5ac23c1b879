# A paused node hung a backup

**Who found it.** A model testing the fixes from outside.

**How it showed.** A backup through nginx had not ended 150 s after its node was paused, though two others were ready.

**Cause.** Only `mirror`, `watch` and Git LFS uploads bounded a node's silence. Every other command could wait for ever.

**Fix.** The API's client gives a call up after 90 s in which the node neither takes nor sends a byte, and then asks for `/healthz`. If that is silent too, the command fails.
Otherwise the node is slow, or a balancer has others: the client doubles its patience, and repeats reads and the steps of a backup, restore or mend. Any other change
fails as "outcome unknown". An import's pushes have the mirror's ten minutes.

A fixed bound would fail a mend that rightly reads refs for minutes. Keepalives would need the status before the outcome is known, and 065f5527 sends none.

**Cost.** A call that is rightly silent for over 90 s is made again, so it can take up to three times as long. A command fails if its only node is paused for two minutes.

**Test.** `TestTheClientTellsASilentNodeFromASlowOne`.
