#!/bin/bash
# Title: If the branch that stands in for trunk is deleted, none that release 0.3 created takes its place.
# Class: broken
# Takes: plain use, across an upgrade. COPPICE_RELEASE names the program of release 0.3.
# Promise: docs/users.md, another branch stands in until a repository has its trunk.
# Shows: a clone checks out nothing, though the branch release is listed. The control creates that branch after the upgrade.
# Cause: Release 0.3 noted no candidates, and nothing says whether a branch's token was limited. See journal/bugs/restored-stand-in-has-no-successor.md.
. "${BUGS:?run this with ./try}/lib_movers.sh"
NODES=1 REPLICAS=1 FLAGS="--drain 100ms"
PROGRAM=${COPPICE_RELEASE:?} begin
app=$(url 0 app)
must "$COPPICE_RELEASE" repo create app && must git push "$app" main:first
if triggered; then must git push "$app" main:release; fi
stop 0 && cluster && within 60 coppice upgrade finish || broken "no upgrade"
triggered || must git push "$app" main:release
must git clone "$app" ../before
[ "$(git -C ../before branch --show-current)" = first ] || broken "first does not stand in"
must git push "$app" :first
must git clone "$app" ../after
must git -C ../after rev-parse --verify origin/release
[ -e ../after/first ] || fault "a clone checks out nothing"
sound
