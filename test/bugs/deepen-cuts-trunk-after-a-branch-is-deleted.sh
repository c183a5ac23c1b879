#!/bin/bash
# Title: Among over 32,768 refs, `git fetch --deepen` makes a clone's whole trunk shallow, if it once fetched a large branch that was lately deleted.
# Class: wrong answer
# Takes: plain use
# Promise: D47, "`--depth`, `--deepen` and `--unshallow` draw the boundary where Git's own server would."
# Shows: a full clone of main fetches the branch large at depth 1. That is then deleted, with the branch that was built on it. After `git fetch
#   --deepen=2 origin main`, main has 7 of its 20 commits. From Git's server it keeps all 20. Seen in 3 runs of 3. The control has few refs.
# Cause: in service/fetch, a commit of the boundary counts as reached if its line is shared and the refs are too many to scan, as
#   journal/deepening.md chose. The walk from the deleted branch's end leads into trunk, and its edge is kept, since none of the old
#   boundary lies behind it.
# Lead: if an end was only assumed to be reached, leave out each edge from it that the wants reach without passing the old boundary. That
#   errs toward sending more, and asks no ref. To leave such ends where they are is wrong, since a live borrower's would then never move.
. "${BUGS:?run this with ./try}/lib.sh"
REPLICAS=1 && begin
for i in $(seq 19); do commit "f$i"; done
git switch -qc large main~5 && head -c 3000000 /dev/urandom >large && git add large && git commit -qm large && git switch -qc stacked && commit more
git init -q --bare -b main "$work/twin.git"
coppice policy config demo --unlist agents/ >/dev/null || broken "policy"
for server in "$(url 0)" "file://$work/twin.git"; do for branch in main large stacked; do git push -q "$server" $branch 2>/dev/null || broken "push"; done; done
if triggered; then seq -f main:refs/heads/agents/%g 33000 | xargs -n 3000 git push -q "$(WHO=fleet url 0)" 2>"$work/said" || broken "no crowd: $(tail -2 "$work/said")"; fi

deepen() { # URL, folder. It prints how many commits of main the clone ends with.
  git clone -q --single-branch "$1" "$2" && git -C "$2" fetch -q --depth 1 origin large:large && git push -q "$1" :large :stacked &&
    git -C "$2" fetch -q --deepen=2 origin main && git -C "$2" rev-list --count origin/main
}
theirs=$(deepen "file://$work/twin.git" "$work/from-git") && ours=$(deepen "$(url 0)" "$work/from-coppice") || broken "a command failed"
((ours == theirs || ours == 20)) || fault "after --deepen=2, main has $ours of the 20 commits that it had; from Git's server it has $theirs"
sound "main has $ours commits, and $theirs from Git's server"
