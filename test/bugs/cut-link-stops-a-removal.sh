#!/bin/bash
# Title: A removed node that leads a shard does not leave while its link to the catalog's leader is cut.
# Class: broken promise (minor). A gap in the fix fe8eed0c; the release has it too.
# Takes: an ordinary fault
# Promise: journal/bugs/half-returned-node-is-ready-but-refuses-pushes.md, that no release rests on that link; N55.
# Shows: it is still listed after 170 s, and leaves 6 s after the link is mended. The control cuts nothing, and takes 21 s.
# Cause: not confirmed. Probably pong.emptied (cluster/catalog/ping.go) waits for index.Server.Drained, which must hand entries across the cut.
. "$BUGS/lib.sh"; . "$BUGS/lib_packs.sh"
NODES=4; begin; for i in $(seq 12); do git checkout -q --detach main; commit_noise f 200; push origin HEAD:refs/heads/b$i; done
leader=$(coppice status | awk '$1 == "catalog" { print substr($3, 2) }') leaver=3; [ "$leader" = 3 ] && leaver=0
export COPPICE_URL=http://$(host $((leader == 1 ? 2 : 1))):7400
triggered && cut_calls "$leader" $leaver && cut_calls $leaver "$leader"
sleep 10; coppice node remove n$leaver >/dev/null || broken "it was refused"
gone() { coppice status --json | jq -e '.nodes | length == 3'; }
within 170 gone && sound "after $SECONDS s"
coppice status; heal; SECONDS=0; within 40 gone && echo "it left $SECONDS s after the link was mended"
fault "n$leaver had not left after 170 s"
