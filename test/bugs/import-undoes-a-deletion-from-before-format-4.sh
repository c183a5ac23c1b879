#!/bin/bash
# Title: An import can bring back a file that `coppice lfs delete` removed before format 4. Delete it again.
# Class: security
# Takes: plain use, across an upgrade. COPPICE_RELEASE names the program of 065f5527.
# Promise: D167, `lfs delete` deletes a file for good.
# Shows: the file is served again. The control deletes it after the upgrade.
# Cause: format 3 keeps no note of a deletion, so the file looks as if it had never come.
. "${BUGS:?run this with ./try}/lib_movers.sh"
PROGRAM=${COPPICE_RELEASE:?} cluster
must git lfs install --skip-repo
pair app
must git lfs track '*.bin' && must git add . && must commit secret.bin
oid=$(sha256sum <secret.bin | cut -c1-64)
must git rm secret.bin && must git commit -m 'Remove the secret'
must coppice repo create app && must git push "$NEW" main && must git push "$OLD" main
is_served() { rm -rf ../probe; must git clone "$NEW" ../probe; git -C ../probe lfs fetch --all >/dev/null 2>&1; [ -n "$(find ../probe -name "$oid")" ]; }
is_served || broken "the push did not bring the file"
if triggered; then must coppice lfs delete app "$oid"; fi
stop 0 1 2 && cluster && within 60 coppice upgrade finish && sleep 5 || broken "no upgrade"
triggered || must coppice lfs delete app "$oid"
is_served && broken "the file was not deleted"
must coppice import app .
is_served && fault "the deleted file is served again"
sound
