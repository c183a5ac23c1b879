#!/bin/bash
# Title: An administrator's mirror does not follow a forced trunk that another administrator's import, or a writer's mirror, brought.
# Class: broken promise
# Takes: plain use
# Promise: D170, "A mirror follows the old server's pushes, force-pushes and deletions".
# Shows: a `clone --mirror` is imported, and the mirror then runs with an administrator's token of its own. The old trunk is amended. The
#   mirror holds trunk for good, with advice to give it --allow-force. If all history was rewritten, it brings no other ref either. Seen in 3
#   runs of 3. The control imports with the mirror's token. The case of a writer's token is pinned as it is by mirror.txtar, and is not judged
#   here.
# Cause: push/precheck.go, forbidsForce, waives trunk's rule only after a push with MirrorMark, or by a token of the same name. An import does
#   not send that option (importer/target.go, push), though the mirror's isOwn takes its refs for its own.
# Lead: let an administrator's import leave the mark too, without the right to force. A trunk that was imported earlier has none, and still needs
#   --allow-force once. For a writer's token, warn at the start; to refuse it would stop mirrors that work. To go by the user name or the agreed tip
#   alone is wrong, since any writer can set those. A backup does not keep the mark either (transfer/stored.go).
. "${BUGS:?run this with ./try}/lib_movers.sh"
cluster && pair app
must commit second && must git push "$OLD" main
mover=$(token --admin --name mover) || broken "no token"
triggered || COPPICE_TOKEN=$mover
must git clone --mirror "$OLD" "$work/first.git" && must coppice import app "$work/first.git"
COPPICE_TOKEN=$mover
must once
must git commit --amend -m amended && must git push --force "$OLD" main
once || once
now=$(tip "$NEW" refs/heads/main) || broken "no listing"
[ "$now" = "$(git rev-parse HEAD)" ] || fault "the forced trunk is not followed, though no one has pushed to it here"
sound "the forced trunk is followed"
