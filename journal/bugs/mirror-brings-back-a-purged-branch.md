# A mirror or an import brings back a purged branch

**Found by** a model, in a review.

**How it showed.** A branch was purged, and the old server still had it. The next round created it again, secret and all. The purge only warned of that.

**Cause.** A purge kept no state, so the branch looked like one that was new there.

**Fix.** A purge leaves a note under the ref's name, which never expires and is in backups. The server refuses to create that ref for a push with `-o lenient`, which every import and mirror sends, 0.5's too. A plain push still can.
The note goes by name, since the old server may have rebased the secret into other commits.

**Cost.** One more read for each batch of refs that they create. A name that the old server uses again is refused as well. A worker of 0.5 expires the note after a week.

**Test.** `ref-purge-outlasts-a-mirror.txtar` and `TestTheNoteOfAPurgeNeverExpires`.
