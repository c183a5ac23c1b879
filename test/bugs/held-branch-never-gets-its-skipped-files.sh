#!/bin/bash
# Title: A branch that is held in the first round after --skip-lfs never gets its files in Git LFS, and the mirror says "in step".
# Class: wrong answer
# Takes: plain use
# Promise: D172, a mirror brings files in LFS, and names those that the source lacks; CHANGELOG, it brings those left out under --skip-lfs.
# Shows: a round with --skip-lfs, a round while both sides have moved topic, a merge, and two more rounds. The control leaves out the second round.
# Cause: mirror/settled.go, clearSkipped, drops the note though agreeOnEqual walked no held ref. The skipping round's agreement then passes for settled.
. "${BUGS:?run this with ./try}/lib_movers.sh"
cluster
must git lfs install --skip-repo
pair app
must git checkout -b topic && must git lfs track '*.bin' && must git add . && must commit x.bin && must git push "$OLD" topic
oid=$(sha256sum <x.bin | cut -c1-64)
once --skip-lfs || broken "$(cat "$work/said")"
GIT_LFS_SKIP_SMUDGE=1 must git clone -b topic "$NEW" ../agent
(cd ../agent && must commit here && must git push origin topic) || exit 2
must commit there && must git push "$OLD" topic
if triggered; then once; grep -q "$oid" "$work/said" && sound "the file was named"; fi
must git pull --no-rebase --no-edit "$NEW" topic && must git push "$OLD" topic
for round in 1 2; do
  once || broken "$(cat "$work/said")"
  grep -q "$oid" "$work/said" && sound "the file was named"
done
must git clone -b topic "$OLD" ../from-old
git clone -q -b topic "$NEW" ../from-new >/dev/null 2>&1 && cmp -s x.bin ../from-new/x.bin || fault "x.bin is neither here nor named: $(cat "$work/said")"
sound
