#!/bin/bash
# Title: In a rolling upgrade, an unrelated edit of policy through an old node makes a stand-in's protected successor trunk for good.
# Class: wrong answer (minor). A gap in eb9239a7.
# Takes: a rolling upgrade from COPPICE_RELEASE
# Promise: users.md, a branch stands in "until one of those four is pushed".
# Shows: after the upgrade main is pushed, and clones still check out production. In the control the edit goes through a new node.
# Cause: the release drops Repo.StandInRule when it rewrites the record, so cluster/trunk.go, HasStandIn, takes the rule for a new one.
. "${BUGS:?run this with ./try}/lib.sh"
PROGRAM=${COPPICE_RELEASE:?}; begin; PROGRAM=
upgrade() { for n; do stop $n; start $n; within 60 ready $n && within 60 healthy || broken "n$n"; done; }
U=$(url 0 other); upgrade 0
{ coppice repo create other && git push $U main:fix && git push $U main:production && coppice policy set other production --no-force && git push $U :fix &&
  COPPICE_URL=http://$(host $(triggered && echo 1 || echo 0)):7400 "$COPPICE_RELEASE" policy set other unrelated --no-force; } >../said 2>&1 || broken "$(tail -3 ../said)"
upgrade 1 2; within 30 coppice upgrade finish && git push -q $U main && git clone -q $U ../fresh || broken "the last steps"
[ "$(git -C ../fresh branch --show-current)" = main ] || fault "clones check out $(git -C ../fresh branch --show-current)"
sound
