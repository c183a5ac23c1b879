#!/bin/bash
# Title: A slow clone fails if its packs are compacted, and the nodes that have them are then drained and removed.
# Class: broken promise
# Takes: plain use
# Promise: N132, "No slow clone, mirror, push or landing fails because packs were compacted, moved or drained"; D136; D103.
# Shows: three nodes join, and a slow clone begins through a new gateway. Pushes have the branches' packs compacted, and the three old
#   nodes are removed, each when the cluster is healthy. The clone fails with "pack no longer exists". Settings are the defaults. The control removes
#   the nodes too, but makes no further push.
# Cause: refdb/census.go, Needed and Holdings, leave out the pins of replaced packs, even leased ones. So no repair copies those, and a drain
#   does not wait for their readers. They also lose copies for good with each disk that is replaced.
. "$BUGS/lib.sh"
grow() { # how many pushes to make to each of 12 branches
  for b in $(seq 12); do
    git checkout -q b$b 2>/dev/null || git checkout -qb b$b main
    for _ in $(seq "$1"); do
      head -c 900K /dev/urandom >large && git add large && git commit -qm large && git push -q origin b$b || broken "a push failed"
    done
  done
}
begin
git config core.compression 0
grow 5
start 3 4 5; FLAGS="--roles gateway" start 6
within 60 ready 3 && within 60 ready 4 && within 60 ready 5 && within 60 ready 6 && within 60 healthy || broken "the new nodes did not join"
export COPPICE_URL=http://$(host 3):7400

# A link to n6 whose answers are slow until the file "hurry" is there.
python3 - "$work/hurry" <<'PY' &
import os, socket, sys, threading, time
def pump(source, sink):
    while data := source.recv(32768):
        sink.sendall(data)
        os.path.exists(sys.argv[1]) or time.sleep(len(data) / (100 << 10))
    sink.shutdown(socket.SHUT_WR)
listener = socket.create_server(("127.0.0.7", 7401))
while True:
    client, server = listener.accept()[0], socket.socket()
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    server.connect(("127.0.0.7", 7400))
    for ends in (client, server), (server, client):
        threading.Thread(target=pump, args=ends, daemon=True).start()
PY
within 10 curl -s http://127.0.0.7:7401/healthz || broken "the link did not start"
git clone -q --bare "$(url 6 | sed s/:7400/:7401/)" ../slow 2>../slow.err &
clone=$! began=$SECONDS
sleep 3

if triggered; then
  grow 2
  compacted() { coppice explain demo b12 | grep ' 1-[67] '; }
  within 30 compacted || broken "nothing was compacted"
fi
gone() { ! kill -0 "${pid[$1]}"; }
for i in 0 1 2; do
  within 60 healthy && coppice node remove n$i >/dev/null || broken "n$i could not be removed"
  within 90 gone $i || break # A drain may wait for the reader.
done
touch ../hurry
wait $clone || fault "the clone failed after $((SECONDS - began)) s: $(head -2 ../slow.err)"
sound "the clone took $((SECONDS - began)) s"
