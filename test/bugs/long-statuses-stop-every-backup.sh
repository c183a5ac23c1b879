#!/bin/bash
# Title: Commit statuses that are within every limit make each backup of their repository fail, for the week that they are kept.
# Class: broken promise
# Takes: a writer's token, and about 17,000 statuses with long descriptions and links
# Promise: D140, "`backup` needs no pause and restores whole"; N58, "A backup has … statuses"; N2, every buffer is bounded.
# Shows: A writer reports 100 contexts of 41 commits, four times each, with the longest text that is taken. `coppice backup` then saves nothing, since
#   "a message has … bytes, and may have 268435456". No command removes statuses. The control's statuses are short.
# Cause: internal/maintain/transfer/notes.go. readNotes ends a page after 4,096 records whatever their size, and a record of statuses may have 300 KiB. The node builds that page
#   twice over in memory, uncharged, and the client refuses it. A page that is just under the limit is stored as it is, and a restore must be charged four times its size.
# Lead: End the page at a few MiB, as readLog and Names.Save do, and have restorePages divide the pages of earlier backups. readRefs and readLandings count only records too.
. "$BUGS/lib.sh"
REPLICAS=1
begin
for k in $(seq 41); do commit "file$k"; done
git push -q origin main 2>/dev/null || broken "no push"
coppice backup demo "$work/place" >/dev/null 2>&1 || broken "no first backup"
python3 - "$(token --repo demo --write --name ci)" "$(triggered && echo 1000 || echo 10)" $(git rev-list -41 main) <<'END' || broken "a status was refused"
import concurrent.futures, http.client, json, sys, time
token, length, commits = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
def report(commit):
    node = http.client.HTTPConnection("127.0.0.1", 7400)
    for context in list(range(100)) * 4:
        status = {"state": "pending", "context": f"ci/{context}", "description": ">" * length, "target_url": "https://ci.example.com/?" + "&" * 2 * length}
        for _ in range(60):
            node.request("POST", f"/api/v3/repos/coppice/demo/statuses/{commit}", json.dumps(status), {"Authorization": "Bearer " + token})
            answer = node.getresponse()
            text = answer.read()
            if answer.status not in (429, 503, 504): break
            time.sleep(1)
        assert answer.status == 201, text
list(concurrent.futures.ThreadPoolExecutor(8).map(report, commits))
END
for _ in 1 2; do coppice backup demo "$work/place" >"$work/saved" 2>&1 && break; failed=$((failed + 1)); done
[ "${failed:-0}" = 2 ] && fault "$(tail -1 "$work/saved")"
coppice restore copy "$work/place" >"$work/restored" 2>&1 || fault "$(tail -1 "$work/restored")"
sound
