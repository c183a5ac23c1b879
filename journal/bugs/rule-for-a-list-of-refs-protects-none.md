# A rule for a list of refs protected none

- **Found by** a model testing c794797d from outside.
- **How it showed.** `--refs 'main,release/*'` was stored as one pattern. `policy set` and `webhook add --prefix` did the same, and `1,5MB` meant 15 MB.
- **Cause.** Each command had its own parser.
- **Fix.** One parser for `--refs`, and one for sizes. The API refuses a new pattern with a comma, and `status` names stored ones.
- **Test.** `rules-for-trunk.txtar`, `TestStatusNamesAStoredRuleOnContentThatGuardsLessThanItSays`.
- **Cost.** A comma in a ref's name must be matched by `*`.
