#!/bin/bash
# Title: If the old server answers an upload to Git LFS with 422, `mirror --push` sends the ref without its file, and says that it is in step.
# Class: wrong answer
# Takes: an old server that refuses one upload with 422
# Promise: D172, mirrors bring files in LFS ahead of their refs, both ways; moving-in.md, "If it cannot copy one, it holds the refs that need it".
# Shows: `mirror --once --push trial` succeeds, and the old server has the branch but not its file. No round sends it once the server takes uploads again.
#   The control answers 403, and the branch is held, and then sent with its file.
# Cause: git-lfs takes 422 for advice about content types, and exits 0, as gateway/lfs_transfer.go notes. `Relay.push` in client/lfscopy/relay.go goes by that status.
# Lead: After a push, ask whether the server still wants any file, as `OutIfLacking` does.
. "$BUGS/lib_movers.sh"
cluster; pair app
refusal=$(triggered && echo 422 || echo 403)
sed "s|^\( *\)(root / \"lfs\" / oid).write_bytes(data)|\1if (root / 'refusing').exists(): return self.answer($refusal)\n&|" "$BUGS/lib_movers.py" >"$work/old.py"
python3 "$work/old.py" "$work/old" 8000 2>"$work/old.log" & old_server=$!
over_http; must once
must git lfs install --local; must git checkout -b trial; must git lfs track '*.bin'; must git add .gitattributes; must commit large.bin; must git push "$NEW" trial
touch "$work/old/refusing"; once --push trial; status=$?
grep -q "PUT .* $refusal" "$work/old.log" || broken "no upload was refused"
rm "$work/old/refusing"; must once --push trial
[ "$(tip "$OLD" refs/heads/trial)" != none ] || broken "the branch never went out"
[ -n "$(ls "$work/old/lfs")" ] || fault "the mirror ended with $status, and the old server has the branch without its file"
sound
