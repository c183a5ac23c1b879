#!/bin/bash
# Title: Behind a very slow relay, a restore takes an upload for silent, and sends it again.
# Class: broken
# Takes: a relay that passes on 16 KiB a second, and two minutes
# Promise: a transfer is given up only if its server neither takes nor sends a byte.
# Shows: a second upload of the one pack begins, though the relay never stopped reading the first. In the control the relay passes on 160 KiB a second.
# Cause: the relay's kernel acknowledges the whole upload at once, and a node sends no sign of life while it reads one.
. "${BUGS:?run this with ./try}/lib_movers.sh"
REPLICAS=1 && begin
head -c 2M /dev/urandom >large && must git add large && must git commit -m large && must git push origin main
must coppice backup demo "$work/backup"
python3 -u - "$(triggered && echo 0.25 || echo 0.025)" >"$work/uploads" <<'END' &
import asyncio, sys

async def copy(reader, writer, pause):
    total = 0
    while data := await reader.read(4096):
        if pause and total < 65536 <= total + len(data):
            print("an upload")
        total += len(data)
        writer.write(data)
        await asyncio.sleep(pause)
    writer.close()

async def relay(from_client, to_client):
    from_node, to_node = await asyncio.open_connection("127.0.0.1", 7400)
    await asyncio.gather(copy(from_client, to_node, float(sys.argv[1])), copy(from_node, to_client, 0), return_exceptions=True)

async def main():
    await (await asyncio.start_server(relay, "127.0.0.1", 8000, limit=4096)).serve_forever()

asyncio.run(main())
END
within 30 curl -sf http://127.0.0.1:8000/readyz || broken "the relay did not start"
{ COPPICE_URL=http://127.0.0.1:8000 coppice restore copy "$work/backup" >"$work/said" 2>&1; echo $? >"$work/status"; } &
is_repeated() { (($(wc -l <"$work/uploads") > 1)); }
is_decided() { is_repeated || [ -s "$work/status" ]; }
within 600 is_decided || broken "the restore did not end"
is_repeated && fault "the pack is being sent again: $(tail -2 "$work/said")"
[ "$(cat "$work/status")" = 0 ] || broken "the restore failed: $(tail -2 "$work/said")"
sound
