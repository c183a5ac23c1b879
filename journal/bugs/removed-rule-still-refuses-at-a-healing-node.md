# A removed rule still refuses at a healing node

**Found by** a model testing from outside. Release 0.5 has it too.

**How it showed.** A push waited at a node that was cut off. As the cut healed, it was refused by a rule whose removal had been acknowledged 5 s before, and its author was told to rewrite the commit.

**Cause,** by reading. The refusal comes from the node's old copy of the catalog, and `rejudge` looks only for stricter rules.

**Open.** Not tried: confirm the catalog before refusing by a rule.

**Test.** [A script](../../test/bugs/removed-rule-still-refuses-at-a-healing-node.py), which is expected to fail.
