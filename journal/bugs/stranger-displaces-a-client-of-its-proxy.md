# Behind a proxy of TCP, a stranger can displace an honest connection (open in part)

**Found by** reading [the rules for connections](../connections.md).

**How it showed.** A flood closes a connection from the same address that is slow to show its token.

**Cause.** Until then, only its address told one connection from another.

**Fix.** For SSH, the shipped HAProxy names each client by the PROXY protocol. Among one address's connections, that of a client with many now goes first. No proxy need be trusted:
whoever forges the header only chooses among the connections from its own address.

**What is left.** Behind a proxy that names no client, as any that passes TLS through, the node has nothing to go by. It takes 8,192 new connections while the honest one logs in.
A model testing from outside found that named clients are displaced too, once over 256 are logging in: the search for a busy client passes no more seats, and then takes the oldest.

**Test.** `TestAFloodDisplacesNoOtherClientThatItsProxyNames`. `TestAFloodDisplacesNoSlowClientOfTheSameProxy` and `TestAFloodDisplacesNoneOfHundredsOfNamedClients` are expected to fail.
