# A change on its way landed purged history

- **Found by** a model testing c794797d from outside.
- **How it showed.** A purge named no holder, and trunk then got the secret from a change that was being checked.
- **Cause.** The change had its objects in memory, so to build its push again changed nothing.
- **Fix.** It carries the count of purges, and each swap that stores its objects fails if that has risen. The gateway then looks again for the commits that were not sent, and resubmits. To extract it again would need the client's pack, which may be a spent stream.
- **Test.** `TestAPurgeStopsOnlyTheChangesUnderWayThatTookItsHistory`.
- **Cost.** A purge of any ref costs each change under way another try. A node of 0.5 neither sends the count nor heeds it.
