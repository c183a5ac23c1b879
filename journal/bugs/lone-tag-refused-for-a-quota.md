# Among over 1,000 tags, the push of one that is already there can be refused for a quota

**How it showed.** A token had spent its refs for the day. `git push origin v3` was refused, though `v3` was there as asked, and a push of two such tags succeeded.
A model testing quotas found it.

**Cause.** The push was not shown the tag, and so asks to create it. The gateway reads such tags first only if the push has other refs.

**Fix.** The gateway reads a lone tag once the quota has refused it. To read it first would add a trip to the creation of most tags in a large repository.

**Cost.** One read for such a refusal.

**Test.** `lone-tag-and-a-quota.txtar` in `test/scenarios/testdata`.
