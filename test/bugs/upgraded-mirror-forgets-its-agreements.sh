#!/bin/bash
# Title: Once its program is upgraded, a mirror of USER@HOST:PATH forgets its agreements, and puts back on the old server what was forced off or deleted there.
# Class: wrong answer
# Takes: plain use (an upgrade from 0.5, whose program COPPICE_C794797D names)
# Promise: D171, a mirror holds a ref that is in doubt; moving-in.md, one that was wound back on one side is held.
# Shows: 0.5's mirror sends two branches out. The old server then forces a commit off one, and deletes the other. The next round, with the same
#   arguments, puts both back. In the control both rounds have the new program, and neither comes back. PROGRAM=$COPPICE_C794797D shows the same of 0.5.
# Cause: client/mirror/remote.go now adds the SSH user to `place`, and agreements.go files agreements and notes under that. Only isOwn knows the former
#   place, `rough`. With no agreement, a ref that was made here and is ahead passes for new work.
# Lead: while the new place has no agreement on a ref and the former has one, take the ref to be in doubt.
. "$BUGS/lib_movers.sh"
: "${COPPICE_C794797D:?set COPPICE_C794797D to the program of 0.5}"
cluster; pair app
printf '#!/bin/bash\ncd %q && eval "${@: -1}"\n' "$work/old" >"$work/ssh" && chmod +x "$work/ssh" # It stands for a server whose user has app.git at home.
export GIT_SSH_COMMAND=$work/ssh GIT_SSH_VARIANT=ssh
OLD=forge@old.invalid:app.git
first=${PROGRAM:-$COPPICE} second=${PROGRAM:-$COPPICE}
triggered && first=$COPPICE_C794797D
COPPICE=$first must once
must commit good; good=$(git rev-parse HEAD); must commit secret
must git push "$NEW" HEAD:refs/heads/team/forced HEAD:refs/heads/team/deleted
COPPICE=$first must once --push 'team/*'
[ "$(tip "$OLD" refs/heads/team/forced)" = "$(git rev-parse HEAD)" ] || broken "the branches did not go out"
must git push --force "$OLD" "$good:refs/heads/team/forced" :refs/heads/team/deleted
COPPICE=$second once --push 'team/*'; status=$?
back=
[ "$(tip "$OLD" refs/heads/team/forced)" = "$good" ] || back+=" the commit that was forced off;"
[ "$(tip "$OLD" refs/heads/team/deleted)" = none ] || back+=" the deleted branch;"
[ -z "$back" ] || fault "the old server has got back$back the mirror ended with $status"
sound
