#!/bin/bash
# Title: A mirror says "in step" without the files in Git LFS that an import or `--skip-lfs` left out before format 4.
# Class: wrong answer
# Takes: plain use, across an upgrade. COPPICE_RELEASE names the program of 065f5527.
# Promise: D172.
# Shows: a clone lacks the file. The control imports after the upgrade.
# Cause: format 3 keeps no note of what was left out, and the mirror's walk stops where an import has been.
. "${BUGS:?run this with ./try}/lib_movers.sh"
PROGRAM=${COPPICE_RELEASE:?} cluster
must git lfs install --skip-repo
pair app
must git lfs track '*.bin' && must git add . && must commit model.bin && must git push "$OLD" main
must git clone --mirror "$OLD" ../seed.git
stop 0 1 2 && cluster
if triggered; then must coppice import app ../seed.git; fi
within 60 coppice upgrade finish && sleep 5 || broken "no upgrade"
triggered || must coppice import app ../seed.git
must commit later && must git push "$OLD" main
must once
git clone -q "$NEW" ../probe >/dev/null 2>&1 && cmp -s model.bin ../probe/model.bin || fault "a clone lacks model.bin"
sound
