# The index forgot a pack whose holder was silent

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** With a pack's only holder paused, the indexer went on without it. The healthy cluster then said "not our ref" for its commits.
- **Cause.** A majority's word that it lacks a pack was taken for a loss. No mark was set, so none came off to have the line read again.
- **Fix.** The indexer passes over a pack only if the line's present record has dropped it, or marks it as lost. It sets the mark itself once every holder has answered. A malformed pack is logged and passed over, since it never heals.
- **Test.** `TestTheIndexerPassesOverAPackOnlyOnceItIsMarkedAsLost`.
- **Cost.** While the only holder of a new pack is silent, and not yet given up, short and absent ids get "try again" in every repository.
