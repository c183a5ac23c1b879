# An old copy of a record served dropped history

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Requests that reached an idle gateway together got a dropped secret, or failed on deleted packs.
- **Cause.** The first caller stamped a copy of any age as fresh, for others to use while it checked.
- **Fix.** Each caller now reads. If the shard is slow, a cached copy serves only within the readers' grace, or if it is newer than a usable one in the index.
- **Test.** `TestCallersThatComeTogetherDoNotGoByAnOldCopy`.
- **Cost.** More reads when a copy expires under load, which were not measured.
