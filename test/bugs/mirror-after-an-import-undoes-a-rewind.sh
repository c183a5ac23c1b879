#!/bin/bash
# Title: A mirror that takes over from an import puts back a commit that one side has forced off, if the other side has moved too.
# Class: wrong answer
# Takes: plain use
# Promise: D171, a mirror holds a ref that was pushed to here or is in doubt; moving-in.md, one that "was wound back on one and changed on the other" is held.
# Shows: two branches are imported at A-B. "inward" is then forced back to A here, and gains C on the old server. "outward" is forced back to A there, and gains C here.
#   `mirror --once --push outward` succeeds, and B is back on both. The control copies with the mirror and not the import, and both are held.
# Cause: an import makes no agreement, and `wentBack` in client/mirror/survey.go is false without one. `readLog` has the force-push and the import's tip before it,
#   but looks only for an entry that left the very tip that is there now. A restore, and a new address with --as, also leave no agreement.
# Lead: With no agreement, take the log's last entry by the mirror or an import for the agreed tip.
. "$BUGS/lib_movers.sh"
cluster; pair app
must commit good; good=$(git rev-parse HEAD); must commit secret; must git push "$OLD" HEAD:refs/heads/inward HEAD:refs/heads/outward
if triggered; then must git clone --mirror "$OLD" "$work/first.git"; must coppice import app "$work/first.git"; else must once; fi
must commit more
must git push --force "$NEW" "$good:refs/heads/inward" HEAD:refs/heads/outward
must git push --force "$OLD" "$good:refs/heads/outward" HEAD:refs/heads/inward
once --push outward; status=$?
back=
[ "$(tip "$NEW" refs/heads/inward)" = "$good" ] || back+=" inward, here;"
[ "$(tip "$OLD" refs/heads/outward)" = "$good" ] || back+=" outward, on the old server;"
[ -z "$back" ] || fault "the commit that was forced off is back on$back the mirror ended with $status"
sound
