#!/bin/bash
# Title: While the catalog is down, each push to a repository that has no trunk yet takes 10 s.
# Class: another broken promise.
# Takes: a catalog group with no quorum, beside shards that have theirs.
# Promise: pushes go on without the catalog group.
# Shows: the quickest of three pushes takes 10 s. In the control they go to a repository that has a trunk.
# Cause: gateway/trunk.go, settleTrunk, waits out the catalog's timeout before the push is answered.
. "$BUGS/lib.sh"
NODES=6
begin
coppice repo create empty >/dev/null && within 60 healthy || broken "set-up"
sleep 3
crash 0 1 2 3 4 5
rm -r $(ls -d "$work"/n?/groups/catalog | head -2) || broken "no member of the catalog"
start 0 1 2 3 4 5
if triggered; then repo=empty; else repo=demo; fi
within 90 git push "$(url 5)" HEAD:refs/heads/warm || broken "no push succeeds"
for i in 1 2 3; do
  began=$SECONDS
  git push -q "$(url 5 $repo)" "HEAD:refs/heads/topic-$i" 2>/dev/null || broken "a push failed"
  ((SECONDS - began >= 9)) || sound
done
fault "each push took 9 s or more"
