#!/bin/bash
# Title: In a rolling upgrade, an old node strips the issuer's key from a change that a new node queued. After `upgrade finish` it lands though the key is withdrawn.
# Class: security. A gap in the fix 24cb4224; the changelog does not list this fix among those that begin with format 4.
# Takes: a hostile token, during an upgrade. COPPICE_RELEASE names the program of 065f5527.
# Promise: D134; CHANGELOG, "A waiting change ends ... with an issuer's key that is withdrawn while its token lasts".
# Shows: A new node queues the change. The cluster steps back, and trunk moves, so the old program saves the change again. Then the upgrade is finished, and the key withdrawn.
#   The control restarts with the new program instead of stepping back.
# Cause: checks.Change.Credential has Signer and Expires in format 3, as JSON fields that the release's Queue.Save leaves out.
. "$BUGS/lib.sh"
. "$BUGS/lib_guards.sh"
[ -x "${COPPICE_RELEASE:=$(dirname "${COPPICE_2F65CBC:-.}")/coppice}" ] || broken "set COPPICE_RELEASE"
REPLICAS=1 FLAGS="--drain 100ms"
PROGRAM=$COPPICE_RELEASE begin
run() { stop 0; PROGRAM=$1 start 0; within 60 ready 0 && within 60 healthy || broken "no start"; }
publish stolen
{ coppice policy set demo main --require-check tests && coppice trust add "$issuer" --name ci --audience ci --claim sub=job --repo demo --write; } >/dev/null || broken set-up
run "$COPPICE"
job=$(signed_by stolen)
commit unwanted && git push -q "$(TOKEN=$job url 0)" HEAD:refs/for/main 2>/dev/null || broken "cannot queue"
change=$(git rev-parse HEAD)
git reset -q --hard HEAD^ && commit other && git push -q origin HEAD:refs/for/main 2>/dev/null || broken "cannot queue"
pass() { sleep 5; coppice check set demo "$(coppice queue show demo "$1" --json | jq -r .candidate.commit)" tests pass >/dev/null 2>&1; }
if triggered; then run "$COPPICE_RELEASE"; else run "$COPPICE"; fi
pass "$(git rev-parse HEAD)" && timeout 30 "$COPPICE" queue wait demo "$(git rev-parse HEAD)" >/dev/null && pass "$change" && sleep 5 || broken "the other does not land"
run "$COPPICE"
within 30 coppice upgrade finish || broken "cannot finish"
[ "$(coppice queue show demo "$change" --json | jq -r .state)" = waiting ] || broken "the change does not wait"
publish fresh
status() { curl -s -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $1" "$COPPICE_URL/api/v1/repos"; }
[ "$(status "$(signed_by fresh)") $(status "$job")" = "200 401" ] || broken "the key is not withdrawn"
pass "$change"
timeout 30 "$COPPICE" queue wait demo "$change" && fault "the change landed after its key was withdrawn"
sound
