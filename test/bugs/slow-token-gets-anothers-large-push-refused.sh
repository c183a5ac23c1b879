#!/bin/bash
# Title: One token's slow requests keep 15/16 of the node's allowance, so another's edit of a file of 40 MB is refused.
# Class: broken promise (caused by 02944dad)
# Takes: a hostile token
# Promise: D93, "A slow or greedy client crowds no one out"; N8 allows a delta-sent file of 128 MiB.
# Shows: one token opens 180 pushes and 2,500 LFS batches, which go on at 4 KB a second. A second try got through. The control leaves them out.
# Cause: support/admit/pool.go, Take. One credential may keep all but 91 MiB while it waits for its clients, most of it reserved and not used
#   (packfile's count, and Hold(maxBatchBytes)). Any request of another that needs over 80 MiB then fails in budget.draw after 20 s.
. "$BUGS/lib.sh"
. "$BUGS/lib_guards.sh"
ulimit -n 8192; small_node
greedy=$(token --name greedy --repo demo --write --refs 'agents/*') TOKEN=$(token --name other --repo demo --write)
git config core.compression 1
python3 -c '
import os
for i in range(400): print((os.urandom(500).hex() + "\n") * 100)' >big
git add big && git commit -qm big && git push -q "$(url 0)" main && echo more >>big && git commit -qam edit || broken "no large file"
triggered && python3 - "$greedy" "$work/sent" <<'END' &
import os, select, socket, struct, sys, time, zlib, base64
def blob(data): return bytes([0xb0 | len(data) & 15, 0x80 | len(data) >> 4 & 127, len(data) >> 11]) + zlib.compress(data)
def send(s, data):
    try: s.sendall(b"%x\r\n%s\r\n" % (len(data), data))
    except OSError: pass
files, pushes = b"".join(blob(os.urandom(1000) * 4) for _ in range(1100)), []
edit = b"\x80\x80\x80\x02" * 2 + b"\xc0\x40"  # a delta that copies a file of 4 MiB
files = bytes([0x70 | len(edit)]) + os.urandom(20) + zlib.compress(edit) + files
for i in range(180):
    s = socket.create_connection(("127.0.0.1", 7400), timeout=0.5)
    login = base64.b64encode(f"agent{i}:{sys.argv[1]}".encode())
    s.sendall(b"POST /demo.git/git-receive-pack HTTP/1.1\r\nHost: 127.0.0.1:7400\r\nAuthorization: Basic %s\r\n"
              b"Content-Type: application/x-git-receive-pack-request\r\nTransfer-Encoding: chunked\r\n\r\n" % login)
    command = f"{'0' * 40} {'1' * 40} refs/heads/agents/{i}\0 report-status".encode()
    send(s, b"%04x%s0000PACK%s%s" % (len(command) + 4, command, struct.pack(">II", 2, 5000), files))
    pushes.append(s)
    time.sleep(0.03)
time.sleep(3)
def batch():
    s = socket.create_connection(("127.0.0.1", 7400), timeout=2)
    s.sendall(b"POST /demo.git/info/lfs/objects/batch HTTP/1.1\r\nHost: 127.0.0.1:7400\r\nAuthorization: Basic %s\r\n"
              b"Content-Type: application/vnd.git-lfs+json\r\nTransfer-Encoding: chunked\r\n\r\n" % login)
    return s
batches = [batch() for _ in range(2500)]
time.sleep(2)
def answered(s):
    poll = select.poll()
    poll.register(s, select.POLLIN)
    return bool(poll.poll(0))
print("answered already:", sum(map(answered, pushes)), "pushes and", sum(map(answered, batches)), "batches", flush=True)
open(sys.argv[2], "w")
while True:
    for s in batches: send(s, b" " * 4000)
    for s in pushes: send(s, blob(os.urandom(4000)))
    time.sleep(1)
END
triggered && { within 60 test -e "$work/sent" || broken "the slow pushes did not begin"; }
git push -q "$(url 0)" main && sound "the other token's push was taken"
fault "the other token's push was refused after 20 s, with the node at no more than $(cat "$work/peak") MiB"
