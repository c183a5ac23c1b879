#!/bin/bash
# Title: A push that waited at a paused node brings back a branch that was purged meanwhile, though it is refused if the branch was only deleted.
# Class: broken promise (a purged secret is served again)
# Takes: a paused node, behind a proxy that hides the client's close
# Promise: CHANGELOG.md, "A push that has waited 2 s is refused if it would undo a deletion"; the purge says that no new fetch gets the commits.
# Shows: The push hangs, so its user gives up and pushes through another node. The branch is deleted and purged. The node wakes, and the branch is back. The control only deletes.
# Cause: service/push/late.go, refuseIfOvertaken, goes by the Time of the FormerLine pin. A purge dates that pin to 1970 (refdb.EndGrace), and then has it removed.
. "$BUGS/lib.sh" && . "$BUGS/lib_fleet.sh"
begin
base=$(git rev-parse HEAD) && coppice policy set demo main --require-check tests >/dev/null
dev=$(token --name dev --repo demo --write)
version() { git switch -qC work "$base" && { echo "$2"; head -c ${3:-0} /dev/urandom; } >"$1" && git add "$1" && git commit -qm "$1" -m "Change-Id: I$1" && git rev-parse HEAD; }
python3 - <<'P' & # a proxy that passes every byte on at once, but no close
import socket,threading,time
def pump(a,b):
    try:
        while d:=a.recv(1<<20): b.sendall(d)
    except OSError: pass
    time.sleep(100)
l=socket.create_server(("127.0.0.3",7401))
while True:
    c=l.accept()[0]; s=socket.create_connection(("127.0.0.3",7400))
    for e in (c,s),(s,c): threading.Thread(target=pump,args=e,daemon=True).start()
P
sleep 1; via=$(TOKEN=$dev url 2 | sed s/7400/7401/)
abandon() { printf '#!/bin/sh\nkill -STOP %s\n' "${pid[2]}" >.git/hooks/pre-push && chmod +x .git/hooks/pre-push
  timeout -s INT 5 git push -q $via "HEAD:${1:-refs/for/main}" 2>&1 | cat >/dev/null; rm -f .git/hooks/pre-push; grep -q stopped /proc/${pid[2]}/status || broken "not paused"; }
queue() { within 30 git push -q "$(TOKEN=$dev url 0)" "${1:-HEAD:refs/for/main}" || broken "push"; }
wake() { thaw 2 && within 30 ready 2 && sleep 4; }
id=$(version p secret) && abandon refs/heads/p && queue HEAD:refs/heads/p && queue :refs/heads/p
if triggered; then within 30 coppice ref purge demo p --yes || broken "no purge"; fi
[ -z "$(tip p)" ] || broken "not deleted"
wake
[ "$(tip p)" = "$id" ] && fault "the purged branch is back, at $id"
sound
