# One link for packfile-uris, served by gateways

Git accepts a linked pack only if it is self-contained, and must be told its checksum beforehand.

**Why one.** Our deltas point backward, so only a prefix of a line with no bases is self-contained. Several links would
need stored packs that repeat the bases of their deltas. Git also fetches links one at a time, each in a new process, so
more of them are no faster. The prefix ends at the last pack that is at least a 32nd of it, as later ones are merged too
often to be worth caching. Git indexes the inline pack first, so that is sent without deltas against the link.

**Why gateways first.** A stored pack is not a Git pack: it has no header or checksum, and has an index. So a link to the
bucket needs a second copy of history there, which is made only where a `Mirror` is set. Otherwise, and until that copy is
ready, a gateway puts the bytes together for any range, and a CDN in front of it holds the copy.

**What the link names.** The stored packs, not positions, because compression changes the bytes of a position. So a link
works on any gateway, with no record read, until its packs are reclaimed. Links made in the same hour are identical, but
without a CDN they also [name their holder](bugs/link-outlives-token.md).

**The checksum** takes one reading of the prefix. A clone waits two seconds for it and otherwise goes inline, while the
reading goes on; the result is shared as a hint.

A stock clone of Git's history with `fetch.uriProtocols=http` got 120,132,699 bytes from the link and 49,058 inline.

## Links and their permits, as built

A client that asks for `packfile-uris` may be given a link to the old part of a clone, and is then sent only the rest.
That part is a prefix of a line with no bases, so it is self-contained, and a CDN can cache it. The rest includes the
tags of both parts. It also repeats each linked `.gitattributes` that its trees name, since a client that checks objects
reads those before it downloads the link. A link names its line, and is refused once that line hides any of it. No CDN or
bucket is allowed to serve it unasked for over two grace periods.

A node has 64 permits for downloads, which are shared by credential. Two credentials could keep them all, and so could one reader of a CDN's link,
which names none. A download therefore goes on without one if it must. It then reads one block at a time, in turns by credential and address.
One credential may have 16 of those at each address, and a CDN's link 16 on each connection.
