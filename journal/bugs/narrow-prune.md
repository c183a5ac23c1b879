# A push that prunes by a narrow glob deleted a ref unseen

**How it showed.** A glob with a suffix, such as `agents/*/fix`, deleted an unlisted ref that had joined the view since the
clone was made. And in a large repository `git push --prune origin 'refs/tags/v1*:refs/tags/v1*'` exited with 0, and left a
tag that the push was not shown.

**Cause.** The glob matched no [canary](../../docs/design/listings.md#canaries). If it matches nothing that is shown, Git sends
no request at all.

**Fix.** A ref's canary now ends with the ref's name as well as beginning with it, so it matches every glob that the ref does.
That ends the deletions, but for those past a negative refspec, below. Against the misses, each unlisted ref of a small repository has a canary, and so has each known ref
that could not be read. A push to a large repository is shown the listed refs, or the listed branches or tags, if they are at
most 1,000 and the cluster has at most 16 shards.

**What is left has no fix within I7.** These send the same request, `GET info/refs?service=git-receive-pack`:

| Command | Needs |
|---|---|
| `git push origin topic` | An answer whose size and fan-out do not grow with the refs (I7), though a shard is down. |
| `git push --prune origin 'R*:R*'`, for any ref `R` | A line that begins with `R`, or a failure. |

No ref's name followed by a slash begins another's, so to serve every `R` takes a line for each ref, read from every shard. That
is 237 MB at three million. Left over, therefore, are globs that match no folder's canary, when the refs are unlisted in a large
repository, or among over 1,000 listed ones, or on over 16 shards, or were made on a shard that is down since the node last looked. A node that has started
since the shard went down knows [only the folders](restart-forgets-folders.md).

**Negative refspecs.** One such as `^refs/heads/*/fix` excluded the canary of `fix` and not the ref, which was deleted. The server then
gets the very bytes of `git push origin :fix`, so it cannot tell the two apart. Nor can the ref be shown in a form that only one of them matches. By Git's
`match_push_refs`, a ref that is shown twice makes an explicit push ambiguous, and one that is shown under an alias has no tracking ref for a lease.

So each unlisted ref that is shown now has cut canaries too, such as `refs/heads/fiXNOT_ALL_REFS_ARE_SHOWNXx`. No negative refspec can exclude
one and spare the ref, short of having the mark's first or last character beside its `*`. That is still open, and takes a second negative refspec for the ref's own canary.
Any mark has such characters. All the cuts are needed: for each place in a name, a glob and two negative refspecs match only the
canary that is cut just there. Their size is the square of a name's length, so at first they only filled what room there was in 64 KiB. That
left the bug in any view of over 16 refs. To show fewer refs would break leases on the others. To refuse the deletion of a ref whose cuts had no room
would refuse a busy user's ordinary work, and the gateway cannot tell what an earlier advertisement had room for.

So every name of up to 256 bytes has all its cuts, which are streamed and take no memory. A longer one has none, and a push may delete its ref only
through a URL that lists it. The advertisement still has a bound, which does not grow with the repository (I7).
The mark was first in brackets, at which a checker cut the name short, and so took a canary for a ref with a zero id.

| Unlisted refs in the view | Advertisement before | With cuts | Sent with gzip |
|---|---|---|---|
| 1 of 28 bytes | 0.7 KB | 3.1 KB | not compressed |
| 16 of them | 5.1 KB | 43 KB | |
| 128 of them | 29 KB | 330 KB | 19 KB |
| As many as are shown, of 256 bytes | under 64 KiB | under 4 MiB | |
| 256 of those, in a small repository | | 21 MB | 381 KB |
| Of over 256 bytes | under 64 KiB | the same | not compressed |

**Cost.** An unlisted ref takes three times its name in an advertisement, so a push is shown all 128 refs of a full view only if
their names have under 68 bytes on average. A small repository's advertisement has a canary of about 150 bytes for each unlisted
ref. On up to 16 shards, a push to a large repository is shown up to 1,000 more refs, and waits for a refresh from every shard that
is up, so one shard's failover delays them all. While a slot had no owner, each push at first waited 4 s in vain. Now only the first do, and the
rest wait 250 ms. With 900 tags the advertisement has 63 KB and not 1 KB, and a push took about 4% more CPU. Cut canaries cost what the table says, to the
view's own user only. SSH, and a client that does not accept gzip, get them uncompressed. Past 128 KiB an advertisement [queues with the long pushes](long-push-waits-behind-clones.md).
Its lines are no longer all in name order. Over HTTP, Git is slow to ask for the deletion of many canaries: a `--mirror` was refused after 4 s
beside 128 ordinary names, and was still at it after a minute beside 128 of 256 bytes.
No ref's name may contain `NOT_ALL_REFS_ARE_SHOWN`.

**The fix that held.** All the canaries above but the constant ones are gone. [A push may delete an unlisted ref only for an owner](../owners.md), which the swap checks, so no
refspec gets past it. A mirror has three canaries to delete, and not 30,000. A narrow glob still leaves the refs that it was not shown, now in a small repository too.
Git's own server does the same with hidden refs, so that is a limit.

**Test.** `prune-with-negative-refspecs.txtar`, `prune-by-a-suffix.txtar`, `prune-beside-unlisted-refs.txtar` and `TestAMirrorHasFewEnoughCanariesToDeleteWhateverTheNames`.
`as-with-hidden-refs.txtar` has the limit.
