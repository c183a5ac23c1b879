# One unreadable file in a leader's tables failed every push

- **Found by** a model testing from outside.
- **How it showed.** A table of a shard's leader was cut short, or gave EIO. Every plain clone and push got status 500 through every node, for good, while `status` said healthy.
- **Cause.** Pebble calls only a bad checksum corruption. It passed these errors on as they were, and told no listener, so the tables were never built again.
- **Fix.** `pebbledb` marks a table's bad read or open as corruption, for both stores. A want of memory or descriptors is not marked, since it can strike all members together.
- **Cost.** An EIO that would have passed now costs a rebuild.
- **Test.** `TestTheListenerHearsOfAnUnreadableTableButNotOfAShortage`.
