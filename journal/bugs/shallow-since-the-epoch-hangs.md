# `--shallow-since` at time 0 hung, or did nothing

**Found by** a model testing 065f5527 from outside.

**How it showed.** In version 2 the fetch succeeded without deepening. In version 0 it failed over HTTP, and hung over SSH.

**Cause.** A time of zero also meant that no time was given.

**Fix.** The request keeps whether the argument came, apart from its value.

**Cost.** None.

**Test.** `TestAFetchSinceTheEpochDeepens`.
