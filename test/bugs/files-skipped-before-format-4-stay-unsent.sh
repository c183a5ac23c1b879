#!/bin/bash
# Title: A mirror does not send the other server the files that `--push --skip-lfs` left out before format 4.
# Class: wrong
# Takes: plain use, across an upgrade. COPPICE_RELEASE names the program of 065f5527.
# Promise: docs/moving-in.md, a mirror copies the files in Git LFS of the refs that it moves.
# Shows: a round without `--skip-lfs` says "in step", and the old server lacks the file. The control leaves the file out after the upgrade.
# Cause: format 3 keeps no note of an omission. See journal/bugs/files-from-before-format-4.md.
. "${BUGS:?run this with ./try}/lib_movers.sh"
NODES=1 REPLICAS=1 FLAGS="--drain 100ms"
PROGRAM=${COPPICE_RELEASE:?} cluster
must git lfs install --skip-repo
pair app && over_http && NEW=$(url 0 app)
COPPICE=$COPPICE_RELEASE must once
must git lfs track '*.bin' && must git add . && must commit large.bin && must git push "$NEW" main
oid=$(sha256sum <large.bin | cut -c1-64)
if triggered; then COPPICE=$COPPICE_RELEASE must once --push main --skip-lfs; fi
stop 0 && cluster && within 60 coppice upgrade finish || broken "no upgrade"
triggered || must once --push main --skip-lfs
[ "$(tip "$OLD" main)" = "$(git rev-parse main)" ] && [ ! -e "$work/old/lfs/$oid" ] || broken "the commit did not go out without its file"
must once --push main
[ -e "$work/old/lfs/$oid" ] || fault "the old server lacks the file: $(tail -1 "$work/said")"
sound
