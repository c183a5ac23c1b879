#!/bin/bash
# Title: If Git has fetch.prune and fetch.pruneTags, a second import deletes tags from its source, and writes others there whose objects it then throws away.
# Class: loss
# Takes: plain use (two common settings of Git, and a branch that someone has forced or deleted here since the first import)
# Promise: B15, what cannot be replaced is never lost; an import only reads its source.
# Shows: after an import, a branch is forced here and a tag is pushed here. The source gains a commit and two tags, and is imported again.
#   It has then lost both, one of which Coppice refused, and has a ref to an object that it lacks, so `git fsck` fails. The control has no such settings.
#   PROGRAM=$COPPICE_C794797D shows that 0.5 does neither.
# Cause: client/importer/trail.go, Revival, runs `git fetch` in the source, with only its objects diverted. `--no-tags` does not turn fetch.pruneTags off,
#   so Git adds refs/tags/*:refs/tags/*, and prunes.
# Lead: give Source.Fetch --no-prune and --no-prune-tags, or better, fetch in a scratch repository that borrows the source's objects.
. "$BUGS/lib_movers.sh"
cluster; pair app
importer=${PROGRAM:-$COPPICE} source=$work/old/app.git
triggered && git config --global fetch.prune true && git config --global fetch.pruneTags true
must git push "$OLD" HEAD:refs/heads/topic
must "$importer" import app "$source"
must commit slip; must git push "$NEW" HEAD:refs/heads/topic; must git tag -a -m here made-here; must git push "$NEW" made-here
must git reset --hard HEAD~; must git push --force "$NEW" HEAD:refs/heads/topic
must commit more; must git tag -a -m there made-there; must git push "$OLD" HEAD:refs/heads/topic made-there
must git -C "$source" tag -a -m "Its name clashes, so it is refused." made-here/too topic
git -C "$source" for-each-ref --format='%(refname)' >"$work/before"
"$importer" import app "$source" 2>&1 | tail -3
git -C "$source" for-each-ref --format='%(refname)' 2>&1 | diff "$work/before" - && git -C "$source" fsck --no-dangling && sound
git -C "$source" fsck --no-dangling
fault "the import has changed the refs of its source; made-here/too is $(tip "$OLD" refs/tags/made-here/too) there, and $(tip "$NEW" refs/tags/made-here/too) here"
