#!/bin/bash
# Title: After a whole cluster is restored from disk snapshots, one disk from a later snapshot can be elected, and replace acknowledged pushes.
# Class: loss
# Takes: a restore from Monday's snapshots, then a stop of every node, after which one comes back with Tuesday's.
# Promise: any minority of disks may come back old.
# Shows: some tips are gone, abandoned ones are back, and the cluster is healthy. That node must win, so there are up to twelve tries. The control gives it Monday's disk.
# Cause: a restore makes no jump, so both histories have the same terms, and Progress.holds (etcdgroup/fork.go) takes the longer log to hold the shorter.
. "$BUGS/lib.sh"
FLAGS="--drain 100ms"; begin; base=$(git rev-parse HEAD)
snapshot() { stop 0 1 2; for i in 0 1 2; do cp -a ../n$i ../$1$i; done; }
up() { start 0 1 2; within 60 healthy || broken "not healthy: $(coppice status)"; sleep 3; }
work() { for i in $(seq "$2"); do git reset -q --hard $base; commit "$1$i"; git push -q origin "+HEAD:refs/heads/b$i" || broken "no push"; done; }
restore() { for i in 0 1 2; do rm -rf ../n$i; cp -a ../monday$i ../n$i; done; }
snapshot monday
for try in $(seq "${TRIES:-12}"); do
  ((try % 3 != 1)) || { rm -rf ../tuesday?; restore; up; work abandoned 24; work abandoned-again 12; snapshot tuesday; }
  restore; up; work restored 12; git ls-remote origin 'refs/heads/*' >../want 2>/dev/null
  x=$(coppice status --json | jq -r '.groups[1].leader[1:]')
  stop 0 1 2; rm -rf ../n$x; if triggered; then cp -a ../tuesday$x ../n$x; else cp -a ../monday$x ../n$x; fi
  start 0 1 2; within 45 healthy; sleep 4
  within 30 git ls-remote origin || broken "nothing is served: $(coppice status)"
  git ls-remote origin 'refs/heads/*' >../got 2>/dev/null
  gone=$(grep -cvxFf ../got ../want) strange=$(grep -cvxFf ../want ../got); echo "try $try: $gone gone, $strange strange"
  if ((gone + strange > 0)); then
    coppice status | cut -c1-300 | sed -n '1p;/^GROUP/,$p'; coppice fsck demo 2>&1 | tail -2 | cut -c1-250
    fault "$gone of $(wc -l <../want) acknowledged tips are gone, and $strange tips of the abandoned history have come back"
  fi
  stop 0 1 2
done
sound
