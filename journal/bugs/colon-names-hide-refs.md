# Credentials whose names agreed up to a colon counted as one

**How it showed.** A crowd by the token `team:bot` had a branch of the token `team:alice` unlisted with it.

**Cause.** A record names its pusher as the credential, a colon and the user, and the search for a crowd cut at the
first colon.

**Fix.** A credential's name may not have a colon. One in a key's comment becomes a dash. To cut at the last colon would
be wrong, since signed tokens' subjects have many.

**Cost.** Such names are refused.

**Test.** `TestCredentialsAreCreatedListedAndRevoked` in `internal/server/api`.

**Found by** the review of bd82da2.
