# One of an issuer's tokens could shut the others out

**How it showed.** A job held 900 requests open under invented user names, and another job's push waited until they timed
out.

**Cause.** All the tokens of a trust are one credential, whose users take turns and have a reserve. But the user was whatever
name the job gave.

**Fix.** The user of a signed token is its verified subject. A subject is not a credential of its own, since whoever can name
a branch can often make a new one.

**Cost.** Jobs with one subject count as one user, and so upload at most 64 large pushes at a time on a node.

**Test.** `TestOneOfAnIssuersTokensCannotShutTheOthersOut` in `internal/server/gateway`.
