#!/bin/bash
# Title: A mirror of app.git deletes the branches, and forces off trunk's commits, that were imported from the working clone app beside it.
# Class: loss
# Takes: plain use, with the old repository on the mirror's machine
# Promise: B15, what was confirmed is never lost; D171, a mirror forces or deletes a ref "only if the ref came from the old server".
# Shows: `git clone app.git` makes the folder app, which gains a commit on main and a branch, and is imported. `coppice mirror app file:///.../app.git --once`
#   then deletes that branch, forces main back, and says "in step". The control calls the clone's folder "work", and both are kept.
# Cause: `place` in client/mirror/remote.go drops a final ".git" and slashes, so app/.git and app.git hash alike, and `isOwn` takes the import's refs for that server's.
#   It also drops an SSH user, so ann@host:app.git and bob@host:app.git are one place.
# Lead: For a folder, go by the Git directory that Git resolves it to. Keep the user in the place of a relative SSH path.
. "$BUGS/lib_movers.sh"
cluster; pair app
folder=$work/old/$(triggered && echo app || echo work)
must git clone "$OLD" "$folder"; cd "$folder"
must commit unpushed; must git checkout -b mine; must commit private; must git checkout main
must coppice import app "$folder"
once; status=$?
lost=
for branch in main mine; do [ "$(tip "$NEW" refs/heads/$branch)" = "$(git rev-parse $branch)" ] || lost+=" $branch"; done
[ -z "$lost" ] || fault "the mirror ended with $status, and dropped the imported commits of:$lost"
sound
