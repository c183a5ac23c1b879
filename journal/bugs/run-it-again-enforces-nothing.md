# A command that was told to run again enforced nothing when it did

**How it showed.** A model found it, beside [another fix](new-trunk-not-enforced.md). With a shard down, `import` and `policy unset` saved their change, and said to run them again. The second import
succeeded, and the second `unset` found no such rule. A gateway that was cut off then let a writer delete the new trunk, and a protected branch.

**Cause.** Only a `PUT` that succeeded raised the shards' policy watermark, and neither command sent one once its change was in the catalog.

**Fix.** An import always sets its trunk. An edit that finds nothing to remove stores the policy as it is. A `PUT` whose version is old enforces before it answers 409.

**Cost.** While a shard is down, that `PUT` answers 504.

**Test.** `TestARepeatEnforcesAPolicyThatWasOnlySaved` in `internal/server/api`, and `TestACommandThatFindsItsChangeMadeStillHasItEnforced` in `cmd/coppice`.
