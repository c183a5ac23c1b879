#!/bin/bash
# Title: `coppice mirror --push` no longer sends out a ref that its token may read but not change, not even a fast-forward.
# Class: broken.
# Takes: plain use
# Promise: docs/moving-in.md, "`--push` sends chosen refs to the old server as they move here"; a ref that "was mirrored, and then pushed to here": "pushes it out, even if forced".
# Shows: an administrator makes the first copy. A job with a reader's token, or GRANT="--write --refs other/*", then keeps the old server up to date. It holds main for good:
#   "another mirror is sending it, or this token may not change it". A ref that it did send is later neither forced nor deleted there; with a reader's token it
#   tries to bring a deleted one back, and each round ends with status 403 before it sends anything. In the control the token may write.
# Cause: client/mirror/out.go, pushOnce, takes a 403 for its agreement as it does a rival's 409.
. "${BUGS:?run this with ./try}/lib.sh"
REPLICAS=1 && begin
git clone -q --bare . "$work/old.git" && old=file://$work/old.git && coppice mirror app "$old" --once >/dev/null 2>&1 || broken "the first copy"
set -f; job=$(token --repo app $(triggered && echo "${GRANT:---read}" || echo --write))
commit next && git push -q "$(url 0 app)" main 2>/dev/null || broken "the push"
said=$(COPPICE_TOKEN=$job coppice mirror app "$old" --once --push main 2>&1)
[ "$(git -C "$work/old.git" rev-parse main)" = "$(git rev-parse HEAD)" ] || fault "the old server lacks the commit: $said"
sound
