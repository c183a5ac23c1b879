# Tokens that tokens mint

**Problem.** Only an administrator could make a token, and each was a row that every node copies. A fleet wants one for each of 40,000 tasks.

| Option | Outcome |
|---|---|
| A row for each, in the catalog or a shard. | A write for each task, and from a shard a read for each request. |
| Macaroons, narrowed by the holder. | The server keeps only a token's hash, so that would be the key, and a stolen catalog could sign. An issuer's token has no key to start from. |
| A JSON Web Token, with an HMAC under a [sealed key](secret-rotation.md). | Chosen, with go-jose. Minting calls no other node. |

Only the last was built. `BenchmarkCheck` counts 73 allocations to verify one, so a node remembers what each signature proved. A later check makes 1, against 3 for a stored token.

**Identity.** A minted token has its root's id and name. Quotas, shares, rules and owners therefore needed no change, and minting cannot multiply any of them.

**Revoking one alone** has to store something. The id holds the line of descent and the expiry, under a MAC. So the id alone shows who may revoke the token, which
descendants die with it, and when the row may go, and a mistyped id is refused. A reader can now cause writes to the catalog, so each root has a bound and a pace.

**Narrowing.** A pattern is within another if, read as a name, it matches that one. A property test holds the rule to its meaning.

## Issuers' tokens

go-oidc reports a key set that cannot be read and a bad signature alike, and a verifier that was dropped for its age took its keys with it. A moment's outage therefore gave 401,
and Git erased the token. The key cache is now our own. It reads again in the background, and calls a signature bad only on a reading that began after the token arrived.
Serving old keys through a long outage was rejected: a withdrawn key must stop within 20 minutes, and an issuer that is down signs no new tokens anyway.
A token minted from an issuer's names the key that signed its parent, or a thief could mint past that key's withdrawal.

Refusing claims that are no valid part of a ref's name would make `{sub}` useless for GitHub, GitLab and Kubernetes, whose subjects have colons. They are percent-encoded.
`trust add` does not call the issuer, so that a trust can be made while that is down. It refuses the forms that are known never to match.
