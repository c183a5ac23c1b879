# A large .gitattributes ended a node, and again after a restart

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A push had 16,000 long patterns and a rename. Describing it for a webhook was enough. The node passed 4 GiB.
- **Cause.** Every rule was kept, with a compiled regexp, and charged only as work.
- **Fix.** Package merge charges for rules and matchers before it makes them, and compiles no literal pattern. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryRouteAndGitCommandChargesForWhatItMakesOfACommit` with `many-rules` and `many-wildcards`.
- **Cost.** An archive or a diff whose rules need over 448 MiB is refused, and its webhook says `truncated`.
