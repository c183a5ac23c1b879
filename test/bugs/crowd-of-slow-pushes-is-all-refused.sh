#!/bin/bash
# Title: A crowd of ordinary pushes on slow links fills the node's allowance with half-read packs, stands still for 20 s, and is then refused.
# Class: broken promise (caused by 02944dad; 69a6d817 does not cover it)
# Takes: plain use, under load
# Promise: design/admission.md, a request over its memory "queues"; journal/one-allowance.md, a crowd of pushes leaves itself memory to finish in.
# Shows: 250 agents with one token and stock Git each push 2 MB: small files, and an edit of a lock file. SSH=1 uses SSH. The control has half as many.
# Cause: git/packfile/receive.go, count, draws about 5 MiB bit by bit through budget.Count, under no permit, and 256 uploads are admitted. That is over
#   a credential's 1,098 MiB, so each push has part and waits for the others in budget.draw. They began together, and time out together.
. "$BUGS/lib.sh"
. "$BUGS/lib_guards.sh"
small_node
seq 500000 >a.lock && git add a.lock && git commit -qm lock && git push -q origin main || broken 'no lock file'
N=${N:-250} TOKEN=$(token --name agents --repo demo --write)
remote=http://agent{}:$TOKEN@127.0.0.1:8400/demo.git
python3 - <<'END' & # Each client's link carries 50 KB a second.
import asyncio
async def pipe(r, w, rate):
    try:
        while data := await r.read(32768):
            w.write(data); await w.drain(); await asyncio.sleep(len(data) / rate)
    except OSError: pass
    w.close()
async def main():
    async def serve(r, w):
        r2, w2 = await asyncio.open_connection("127.0.0.1", w.get_extra_info("sockname")[1] - 1000)
        await asyncio.gather(pipe(r, w2, 5e4), pipe(r2, w, 1e9))
    for port in 8400, 8422: await asyncio.start_server(serve, "127.0.0.1", port, backlog=1000)
    await asyncio.Future()
asyncio.run(main())
END
if [ -n "${SSH:-}" ]; then
  ssh-keygen -q -t ed25519 -N '' -f ../key && coppice key add ../key.pub --repo demo --write --name writer >/dev/null || broken "no key"
  export GIT_SSH_COMMAND="ssh -F none -i $work/key -o IdentityAgent=none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=error"
  remote=ssh://agent{}@127.0.0.1:8422/demo.git
fi
python3 - <<'END' | git fast-import --quiet || broken "no commit"
import random
print("commit refs/heads/vendor\ncommitter a <a@example.com> 1700000000 +0000\ndata 6\nvendor\nfrom refs/heads/main")
text = open("a.lock").read()[:-7]  # an edit of a lock file of 3 MB
print(f"M 100644 inline a.lock\ndata {len(text)}\n{text}")
for f in range(4000):  # 16 MB of source files, which pack to about 2 MB
    text = "".join(f"const v{random.getrandbits(96):024x} = 1;\n" for _ in range(28)) * 4
    print(f"M 100644 inline vendor/d{f % 50}/f{f}.js\ndata {len(text)}\n{text}")
END
git repack -adq && du -sh .git/objects/pack
triggered || N=$((N / 2))
began=$SECONDS
seq $N | xargs -P $N -I{} sh -c "git push -q $remote vendor:refs/heads/agents/{} >$work/out.{} 2>&1 || echo {} >>$work/failed"
echo "took $((SECONDS - began)) s; the node peaked at $(cat "$work/peak") MiB"
cat "$work"/out.* | sed 's/agents.[0-9]*//; s/(\?request [^ ]*//' | sort | uniq -c | sort -rn | head -5
[ -s "$work/failed" ] && fault "$(wc -l <"$work/failed") of $N pushes were refused"
sound "all $N pushes were taken"
