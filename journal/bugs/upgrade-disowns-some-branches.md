# An upgrade disowned the branches of a credential whose name has a colon

**Found by** a model testing 065f5527 from outside.

**How it showed.** On bd82da2, `ann` pushed 20 unlisted branches with the token `team:agents`. After the upgrade she was listed 16, and could delete none.

**Cause.** An old record has only `CREDENTIAL:USER`, which was cut at its first colon. A later push stored the owner as it was cut.

**Fix.** A cluster step stores the whole name, in each ref and pin whose owner begins with such a credential's. It runs on the way to format 3, and again to format 4
for clusters that 065f5527 upgraded. To cut at the last colon would be wrong, since subjects have colons.

It cannot mend the refs of a credential that is no longer in the catalog, or whose name begins with a trust's and a colon, or of a subject that was stored cut to 128 bytes.
Nor does it see a backup that is restored later. A push to each such branch makes its pusher an owner again.

**Cost.** Those steps scan every record, if some credential has such a name.

**Test.** `TestFormat4GivesRefsBackToCredentialsWhoseNamesHaveAColon`.
