# A mirror of a project deletes a fork's branches

**Found by** a model testing from outside.

**How it showed.** A team's server had begun as a `git clone --mirror` of a project, and had taken work of its own. It was imported. A mirror of the project then deleted the team's branch, forced trunk back, and said that it was in step.

**Cause.** `ImportUser` takes any folder with `remote.origin.mirror` for its origin, whatever has been pushed to it since.

**Fix.** An import's name is only a guess. The mirror forces or deletes its ref only once an agreement shows that tip on the other server. Until then it takes fast-forwards, and sends nothing.

Nothing in the folder tells a fork from a copy. To ask its origin would need that server at the import. That the server still has the commit shows nothing, since a proposed change leaves it there.

**Cost.** What the old server forces or deletes between an import and the first round is held and named. `--as import` takes it over.

**Test.** `mirror-takes-over-from-an-import.txtar`.
