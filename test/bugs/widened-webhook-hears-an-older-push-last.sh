#!/bin/bash
# Title: After `webhook set --event push` and a change of leader, a ref's older push first arrives after its newer one.
# Class: wrong answer
# Takes: a rare fault (a shard's leader cannot reach some outbox, a webhook's events are widened meanwhile, and that leader dies)
# Promise: D155, "One ref's events first arrive in order".
# Shows: the receiver's last word on those refs is a stale tip. The control kills no leader.
# Cause: refstore/backlog.go lets the feed read ahead while one outbox holds the stored cursor. The next leader reads all that again, and
#   webhook.Enqueue chooses by the present settings. api changeWebhook calls passEarlierEvents only for --on, and not for new kinds of event.
. "${BUGS:?run this with ./try}/lib.sh"
. "$BUGS/lib_fleet.sh"
NODES=6 && begin && receiver
git push -q origin $(seq -f main:refs/heads/b%g 40) || broken "no branches"
coppice webhook add demo http://127.0.0.1:9000/ --secret s --prefix b1 --prefix b2 >/dev/null || broken "webhook add"
id=$(coppice webhook add demo http://127.0.0.1:9000/new --secret s --event queue $(seq -f '--prefix b%g' 3 9) --json | jq -r .id)
leader=$(coppice status | awk '/^shard-/ && / n3, n4, n5$/ { print substr($3, 2); exit }')
[ -n "$leader" ] || broken "no shard is apart from the catalog"
push_all() { commit more && seq -f b%g 40 | xargs -P 40 -I{} sh -c 'timeout 5 git push -q origin HEAD:refs/heads/{} 2>/dev/null; true'; sleep 2; }
for i in 0 1 2; do cut_calls $leader $i; done
push_all; push_all; older=$(git rev-parse HEAD)
COPPICE_URL=http://$(host $((leader == 3 ? 4 : 3))):7400 coppice webhook set demo $id --event push >/dev/null || broken "webhook set"
push_all; newer=$(git rev-parse HEAD)
told() { jq -r --arg id "$1" 'select(.body.after == $id) | .body.ref[11:]' "$work/heard" | grep '^b[3-9]' | sort -u | grep .; }
within 20 told $newer || broken "the new webhook heard nothing"
told $newer >"$work/newer"; told $older >"$work/older"
triggered && crash $leader; heal
late() { told $older | comm -23 - "$work/older" | comm -12 - "$work/newer" | grep .; }
within 20 late && fault "the older push first arrived after the newer, for: $(late | xargs)"
sound
