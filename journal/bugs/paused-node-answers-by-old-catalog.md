# After a pause, a node answered by its old copy of the catalog

**How it showed.** While one node was paused, an operator made a repository and a token, and changed a policy. Requests that were then
sent to that node got a listing without a `--list` prefix, the old policy, "no such repository", and a 401, on which Git forgets the token.
A model testing clients under faults found it.

**Cause.** A change does not wait for a node that is silent. The shards' policy watermark made such a node catch up before it answered, but
only the credential was checked again, and an answer that asked no shard was not checked at all.

**Fix.** A listing is made again if the repository's record has changed by the time that a shard has replied. An answer that rests on the
copy alone waits for a read from the catalog group: an unknown token, key or repository, a rule that refuses an API call, and the lists of an
administrator. All who wait share one read, and a node sends at most 100 a second.

**Cost.** Those answers take a trip to the catalog group. Without that group, an unknown token or repository gets 503 after 10 s, and so
do the lists of credentials, quotas and settings. The policy, the list of repositories, and an SSH client that first offers an unknown key wait
3 s and go on. The list of repositories is then the node's own, since the console needs it to show an outage.

**Test.** `TestAWakingNodeAnswersByTheCatalogAsItIs` in `test/operations`.
