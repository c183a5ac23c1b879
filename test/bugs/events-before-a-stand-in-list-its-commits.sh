#!/bin/bash
# Title: During a long first push with no usual name for trunk, branches' events list the history of the coming stand-in as their own.
# Class: wrong. New since 065f5527.
# Takes: plain use
# Promise: CHANGELOG.md, "A new branch's event lists no commit that trunk had".
# Shows: `git push --all` of the branch a, and 600 branches on it. In the control a is called master.
# Cause: the stand-in is chosen as the push ends, and webhook/trunk.go, comingTrunk, foresees only the usual names.
. "${BUGS:?run this with ./try}/lib.sh"; . "$BUGS/lib_fleet.sh"
begin; receiver
trunk=$(triggered && echo a || echo master)
{ coppice repo create app && coppice webhook add app http://127.0.0.1:9000/ --secret 0123456789abcdef; } >/dev/null || broken "set-up"
git init -q -b $trunk ../app && cd ../app && commit base
for i in $(seq 600); do git checkout -qb b$i $trunk && commit b$i; done
git push -q --all "$(url 1 app)" 2>/dev/null || broken "the push"
all_heard() { (($(jq -r '.body.ref // empty' "$work/heard" | sort -u | wc -l) == 601)); }
within 60 all_heard || broken "events are missing"
wrong=$(jq -r '.body | select(.commits | length > 1) | .ref' "$work/heard" | wc -l)
((wrong == 0)) || fault "$wrong events list the commit of $trunk"
sound
