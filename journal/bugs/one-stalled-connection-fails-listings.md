# One stalled connection failed listings for 15 s

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** The packets of one of a gateway's connections were dropped. Three full listings in a row failed, though new connections worked.

**Cause.** A bulk connection is given 15 s of silence, since it may be slow, and every scan took the same one.

**Fix.** It is closed after 2 s of silence if TCP has had no acknowledgement for as long. The scan is then sent again on a new one. Silence alone
would also close a link that is slowly carrying a large request. A first try counted TCP's retransmissions, and failed: there are none if the
machine's own firewall drops the packets.

**Cost.** It works only on Linux, and not if a proxy acknowledges the packets that it drops.

**Test.** `TestABulkConnectionWhosePacketsVanishIsGivenUp`.
