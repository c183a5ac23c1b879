#!/bin/bash
# Title: A mirror of a project deletes the branches, and forces off trunk's commits, that were imported from a team's fork, if that fork began as a `git clone --mirror`.
# Class: loss
# Takes: plain use
# Promise: B15, what was confirmed is never lost; D171, and moving-in.md: a mirror forces or deletes a ref "only if the ref came from the old server".
# Shows: the team's server was made by `git clone --mirror` of the project, and has since taken a branch and a commit on main. It is imported, and a mirror of the
#   project then deletes the branch, forces main back, and says "in step". The control makes that server with --bare, and both are kept.
# Cause: `ImportUser` in client/mirror/remote.go takes any folder with remote.origin.mirror for its origin, whatever has been pushed to it since. Only the journal says so.
# Lead: Let a mirror force or delete an import's ref only once it has seen that tip on its own server, as an agreement records, and otherwise hold it.
. "$BUGS/lib_movers.sh"
cluster; pair app
must git clone "$(triggered && echo --mirror || echo --bare)" "$OLD" "$work/fork.git"
must commit patch; must git checkout -b ours; must commit feature; must git push "$work/fork.git" main ours
must coppice import app "$work/fork.git"
once; status=$?
lost=
for branch in main ours; do [ "$(tip "$NEW" refs/heads/$branch)" = "$(git rev-parse $branch)" ] || lost+=" $branch"; done
[ -z "$lost" ] || fault "the mirror ended with $status, and dropped the imported commits of:$lost"
sound
