#!/bin/bash
# Title: After the old server's address has changed, a mirror with --as never brings the files in Git LFS that --skip-lfs left, and says that it is in step.
# Class: wrong answer
# Takes: plain use
# Promise: D172, mirrors bring files in LFS, and name those that the source lacks; moving-in.md, "That includes the files of history that is already here".
# Shows: a first copy with --skip-lfs, and then a full round at the server's new address, with --as as the guide says. It succeeds and names no file,
#   but `git lfs fetch` from Coppice gets 404. The control keeps the address, and the file comes.
# Cause: client/mirror/skipped.go keeps its notes under a hash of the URL (`r.agreements`), but `findOwnPushes` in settled.go goes by the user name, which --as carries over.
#   So the mirror's own pushes pass for settled once their notes are out of sight. The agreements are lost in the same way.
# Lead: Key the notes and the agreements by the mirror's user name, which by default is that hash.
. "$BUGS/lib_movers.sh"
cluster; pair app
must git lfs install --local; must git lfs track '*.bin'; must git add .gitattributes; must commit large.bin; must git push "$OLD" main
must once --skip-lfs
name=$(coppice ref show app main --json | jq -r '.pusher | sub(".*:"; "")')
if triggered; then must mv "$work/old" "$work/moved"; OLD=file://$work/moved/app.git; fi
once --as "$name" || sound "the mirror failed"
GIT_LFS_SKIP_SMUDGE=1 must git clone "$NEW" "$work/fresh"
git -C "$work/fresh" lfs fetch >"$work/fetched" 2>&1 || fault "the mirror is in step, but: $(grep -a -m1 404 "$work/fetched" | cut -c1-160)"
sound
