#!/bin/bash
# Title: While workers move packs to the bucket, a distant operator's `settings set`, `repo create` and `quota set` ask again and again, and do not end.
# Class: hang
# Takes: plain use: a bucket with a backlog, and an operator who is 300 ms away. At 80 ms the same commands took 1 to 8 s.
# Promise: D121, "A setting takes effect"; D120, whose step 2 is such a command; N129. It is new since 0.5, with the premises of commands.
# Shows: Each command is answered 412 until the backlog has gone, and prints nothing meanwhile. A read through the same link takes one round trip. The control has no backlog.
# Cause: internal/server/api/premise.go. A premise holds only while no row that the edit replaces has been written. The settings, the quotas and LastRepo are in one row with
#   BucketSerial, which rises after every upload. Client.Open repeats with no bound, pause or word. The more workers, the nearer an operator must be.
# Lead: Do not count amendments, or any of the cluster's own bookkeeping, as writes of that row (catalog/proviso.go). And bound the loop.
# Needs minio.
. "$BUGS/lib.sh"; . "$BUGS/lib_packs.sh"
FLAGS="--grace 5s"
start_bucket
begin
python3 - <<'END' &
import asyncio
async def pump(source, sink):
    while data := await source.read(65536):
        await asyncio.sleep(0.15)
        sink.write(data)
    sink.close()
async def serve(client_in, client_out):
    node_in, node_out = await asyncio.open_connection("127.0.0.1", 7400)
    await asyncio.gather(pump(client_in, node_out), pump(node_in, client_out), return_exceptions=True)
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", 8400)).serve_forever()
asyncio.run(main())
END
branches=$(triggered && echo 2500 || echo 1)
for k in $(seq "$branches"); do
  printf 'commit refs/heads/b/%d\ncommitter a <a@example.com> %d +0000\ndata 1\nx\nfrom refs/heads/main\n\n' "$k" "$k"
done | git fast-import --quiet
git pack-refs --all && git push -q origin 'refs/heads/b/*' 2>"$work/push.log" || broken "no push"
within 60 coppice settings set bucket "$bucket" || broken "no bucket"
sleep 8
afar() { COPPICE_URL=http://127.0.0.1:8400 timeout 20 "$COPPICE" "$@" >/dev/null 2>&1; }
afar settings || broken "a read failed"
afar settings set replace-after 20m & commands=($!)
afar repo create other & commands+=($!)
afar quota set 'agent-*' --refs-per-day 1000 & commands+=($!)
late=0
for command in "${commands[@]}"; do wait "$command"; case $? in 0) ;; 124) late=$((late + 1)) ;; *) broken "a command failed" ;; esac; done
((late == 0)) && sound
fault "$late of 3 commands had not ended after 20 s"
