#!/bin/bash
# Title: An import refuses a branch as "forced off here" though only a mirror with `--as` moved it, in following the old server.
# Class: broken (a false refusal).
# Takes: a mirror with a writer's token, and an import with another token
# Promise: docs/moving-in.md, an import brings branches.
# Shows: the old server winds a branch back, the mirror follows, and the old server restores it. The last import then fails. In the control the mirror has its default name.
# Cause: client/importer/named.go takes no other writer's word that a name is a mirror's.
. "${BUGS:?run this with ./try}/lib.sh"
REPLICAS=1 && begin
commit second && git branch topic && git clone -q --bare . "$work/old.git"
coppice repo create app >/dev/null && job=$(token --repo app --write)
mirror() { COPPICE_TOKEN=$job coppice mirror app "file://$work/old.git" --once $(triggered && echo --as github) >"$work/said" 2>&1 || broken "$(cat "$work/said")"; }
mirror && git push -qf "$work/old.git" main~:topic && mirror && git push -q "$work/old.git" topic
said=$(coppice import app "$work/old.git" 2>&1) || fault "$said"
sound
