#!/bin/bash
# Title: A file in Git LFS that reaches the old server after its pointer is never brought, and every later round says "in step" and names nothing.
# Class: wrong answer
# Takes: plain use
# Promise: D172, mirrors bring files in LFS, and name those that the source lacks; moving-in.md, "That includes the files of history that is already here".
# Shows: a pointer is pushed without its file, which one round names. Its author then runs `git lfs push --all`. The next `mirror --once` succeeds and names no
#   file, but `git lfs fetch` from Coppice gets 404. Only the guide's last import would name it again. The control sends the file before the first round.
# Cause: a tip counts as settled once its files were "copied or named" (client/mirror/settled.go), and no walk goes past it again. Nothing keeps what was missing.
# Lead: Keep a note of each missing file, or leave its ref's note as --skip-lfs does, and ask again at each start. An import's missing files already get that.
. "$BUGS/lib_movers.sh"
cluster; pair app; over_http
must git lfs install --local; must git lfs track '*.bin'; must git add .gitattributes; must commit large.bin; must git push --no-verify "$OLD" main
triggered || must git lfs push --all "$OLD" main
must once
must git lfs push --all "$OLD" main
once || sound "the mirror failed"
GIT_LFS_SKIP_SMUDGE=1 must git clone "$NEW" "$work/fresh"
git -C "$work/fresh" lfs fetch >"$work/fetched" 2>&1 || fault "the mirror is in step, but: $(grep -a -m1 404 "$work/fetched" | cut -c1-160)"
sound
