# Four tokens, or one during an outage or in a burst, could still make every listing fail

**How it showed.** By reading [the earlier fix](writer-fails-listings.md), and then in a repository with a ceiling of 1,000 refs.

**Cause.** Past the brim each credential could still have as many refs as the limit. Nothing was counted while a shard was down. And any
number of creations could pass the check together, before any of them was in a listing.

**Fix.** A credential's share is also no more than the room that is left below seven eighths of the ceiling, so each further token gets at most
about half of that. While a shard is down, a node counts what has been pushed to the other shards since the last listing, whose
length is kept in the index for a node that has just started. That note names its policy: at first it outlived an `--unlist`,
and such a node then took a short listing to be full. Creations that are under way may take only a node's share of the room, and others wait.

**Cost.** [Enough tokens](shares-are-per-credential.md) can still fill that room, and everyone's new listed refs are then refused, as they are in a repository that an
administrator has filled so far. While a shard is down, every hundredth listed ref that a node creates waits for a scan, and a credential
is refused more than the limit of them.

**Test.** `TestCredentialsTogetherTakeNoListingToItsCeiling` and the four after it, in `internal/service/advertise`.
