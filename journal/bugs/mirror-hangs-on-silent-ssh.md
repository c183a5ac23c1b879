# A silent SSH connection stopped a mirror

**How it showed.** A model testing 065f5527 from outside found it. It stayed in one fetch, and reported nothing.

**Cause.** Only listings and HTTP had bounds.

**Fix.** A fetch or push ends once Git has traced no packet and shown no progress for a time. A fetch begins with five minutes and is repeated with twice as long, since Git is also silent while it checks a huge history. Pushes, and connections to Coppice, have ten.

**Cost.** Git copies each fetched pack into a pipe.

**Test.** `TestAFetchFromASilentServerEnds`.
