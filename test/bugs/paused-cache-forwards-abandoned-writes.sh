#!/bin/bash
# Title: A `coppice cache` that wakes from a pause sends home the writes of clients that have long gone, and some undo later ones that were acknowledged.
# Class: loss
# Takes: an ordinary fault (a pause of the cache), and a client that gives up and goes on without it. Its close does arrive.
# Promise: N93, every promise holds through a cache; B13; test/README.md, "A write whose client has left undoes nothing that was acknowledged since".
# Shows: CI reports a pass through the paused cache, and gives up. It reports a failure to a node, which is acknowledged. The cache wakes, and the check has passed.
#   Likewise a push that was given up brings back a branch that has been pushed again and purged. It is a race, which a few writes in a hundred win, so it may take several pauses.
#   In the control the node is paused. Release 0.5 has it too.
# Cause: client/cache/cache.go forwards a request without asking whether its client has left. It hears of the close a moment later, and home may by then have asked Call.Awaited.
# Lead: have the cache poll the client's connection, as Awaited does, before it sends the last byte of any write.
. "$BUGS/lib.sh"
begin
"$COPPICE" cache --upstream "$COPPICE_URL" --dir "$work/cache" --http 127.0.0.100:7400 >>"$work/cache.log" 2>&1 &
if triggered; then paused=$!; else paused=${pid[0]}; fi
within 30 curl -sf http://127.0.0.100:7400/healthz || broken "the cache did not start"
export COPPICE_URL=http://$(host 1):7400
cache=$(url 99) base=$(git rev-parse HEAD)
report() { curl -sf -m "$5" -o /dev/null -H "Authorization: Bearer $COPPICE_TOKEN" --json "{\"context\":\"$3\",\"state\":\"$4\"}" "http://$1:7400/api/v3/repos/coppice/demo/statuses/$2"; }
printf '#!/bin/sh\n[ -z "$READY" ] || { touch "$READY"; until [ -e "%s" ]; do sleep 0.1; done; }\n' "$work/go" >.git/hooks/pre-push && chmod +x .git/hooks/pre-push
passed=0 revived=0
for round in $(seq 12); do
  git checkout -q "$base" && commit "tested$round" && tip=$(git rev-parse HEAD) && within 30 git push -q "$(url 1)" "HEAD:refs/heads/tested$round" || broken "no push"
  rm -f ../go ../ready*; pushers=() reporters=() purgers=()
  for k in $(seq 8); do
    git checkout -q "$base" && commit "leak$round-$k" && leak[k]=$(git rev-parse HEAD)
    READY=$work/ready$k setsid git push -q "$cache" "${leak[k]}:refs/heads/leak$round-$k" 2>/dev/null & pushers+=($!)
    within 30 test -e "../ready$k" || broken "no advertisement through the cache"
  done
  kill -STOP $paused; touch ../go
  for k in $(seq 32); do report 127.0.0.100 "$tip" "c$k" success 2 & reporters+=($!); done
  wait "${reporters[@]}"
  for p in "${pushers[@]}"; do kill -TERM -- "-$p"; done; wait "${pushers[@]}" 2>/dev/null
  for k in $(seq 32); do within 30 report "$(host 1)" "$tip" "c$k" failure 20 || broken "no report"; done
  for k in $(seq 8); do
    { within 30 git push -q "$(url 1)" "${leak[k]}:refs/heads/leak$round-$k" && within 30 coppice ref purge demo "leak$round-$k" --yes; } & purgers+=($!)
  done
  for p in "${purgers[@]}"; do wait "$p" || broken "no purge"; done
  kill -CONT $paused; sleep 3; within 60 ready 0
  passed=$((passed + $(coppice check show demo "$tip" | grep -c success))) revived=$(git ls-remote "$(url 1)" 'refs/heads/leak*' 2>/dev/null | wc -l)
  ((passed + revived > 0)) && break
done
((passed + revived == 0)) || fault "after $round pauses, $passed failed checks have passed, and $revived purged branches are back"
sound
