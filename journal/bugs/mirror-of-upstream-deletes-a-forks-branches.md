# A mirror of a project deletes a fork's branches

**Found by** a model testing from outside.

**How it showed.** A team's server had begun as a `git clone --mirror` of a project, and had taken work of its own. It was imported. A mirror of the project then deleted the team's branch, forced trunk back, and said that it was in step.

**Cause.** `ImportUser` takes any folder with `remote.origin.mirror` for its origin, whatever has been pushed to it since.

**Still open.** No fix has been tried. Force or delete an import's ref only once the mirror has seen that tip on its own server.

**Test.** [The script](../../test/bugs/mirror-of-upstream-deletes-a-forks-branches.sh).
