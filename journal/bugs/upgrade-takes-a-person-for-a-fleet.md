# The upgrade took a person for a fleet

**Found by** a model testing from outside.

**How it showed.** Under 0.4, a person moved a project in, with 200 branches and 800 tags. After the upgrade she was listed only her last 16 names, in every repository, and a prune dropped the rest. Nothing could undo that.

**Cause.** The migration counted every ref of a user name, listed or not.

**Fix.** Only unlisted refs count, until a name owns over 50,000. A worker counts again for each credential that 0.5 has marked, takes back the names that no repository justifies, and notes that in an optional field of the credential.
That is no step of a format, so it needs no `upgrade finish`, and also mends what a backup of 0.5 brings. A restore declares no name whose own credential is shared. `coppice token share` sets or clears the mark, as do `key share` and `trust share`.

**Cost.** One scan of all refs. A true fleet that has under 1,000 unlisted refs just then, or whose repository has yet to be restored, loses its mark. A credential that 0.5 made wholly shared, for over 1,000 names, must be cleared by hand.

**Test.** `TestFormat5DeclaresOnlyTheNamesThatPassedForFleetsAndHintsTheOthersRefs` and `TestAnAdministratorSaysWhetherAFleetSharesAToken`.
