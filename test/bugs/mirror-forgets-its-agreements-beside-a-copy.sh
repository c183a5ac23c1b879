#!/bin/bash
# Title: A mirror of the folder app forgets its agreements once a folder app.git appears beside it, and puts back what was forced off or deleted there.
# Class: wrong answer
# Takes: plain use (`git clone --bare app`, which makes app.git)
# Promise: D171, a mirror holds a ref that is in doubt; moving-in.md, one that was wound back on one side is held.
# Shows: a mirror sends two branches out, and someone makes a bare copy beside the old repository. That repository then has a commit forced off one
#   branch, and the other deleted. The next round puts both back. The control makes no copy. MIRROR=$COPPICE_C794797D shows that 0.5 holds both.
# Cause: client/mirror/remote.go, besideNamesake, makes a folder's place, under which its agreements lie, depend on whether another folder exists.
# Lead: as for upgraded-mirror-forgets-its-agreements.sh. A place must depend on the address alone.
. "$BUGS/lib_movers.sh"
cluster; pair app
must mv "$work/old/app.git" "$work/old/app"
OLD=$work/old/app COPPICE=${MIRROR:-$COPPICE}
must once
must commit good; good=$(git rev-parse HEAD); must commit secret
must git push "$NEW" HEAD:refs/heads/team/forced HEAD:refs/heads/team/deleted
must once --push 'team/*'
[ "$(tip "$OLD" refs/heads/team/forced)" = "$(git rev-parse HEAD)" ] || broken "the branches did not go out"
triggered && must git clone --bare "$OLD" "$OLD.git"
must git push --force "$OLD" "$good:refs/heads/team/forced" :refs/heads/team/deleted
once --push 'team/*'; status=$?
back=
[ "$(tip "$OLD" refs/heads/team/forced)" = "$good" ] || back+=" the commit that was forced off;"
[ "$(tip "$OLD" refs/heads/team/deleted)" = none ] || back+=" the deleted branch;"
[ -z "$back" ] || fault "the old server has got back$back the mirror ended with $status"
sound
