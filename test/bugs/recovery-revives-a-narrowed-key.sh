#!/bin/bash
# Title: A key that was revoked, and added again with fewer rights, gets its old rights back for good after a recovery, though the nodes that stored the revocation return.
# Class: security
# Takes: a rare fault (a recovery from a node that missed the revocation)
# Promise: docs/operators.md, "Revoked ones work until a node that knows better returns". To revoke a key or a trust and add it again is the way to narrow it.
# Shows: a key that may write is revoked, and added again to read only. After the recovery every node is back, the cluster is healthy with no advice, and the key pushes.
#   In the control it is not added again, and is revoked again as promised.
# Cause: cluster/catalog/undone.go, revocationsNotIn. It passes over an epitaph if the returning node has any record with that id, which it takes for one that a backup put back.
#   A key's id is its fingerprint, and a trust's leaves out its claims, so a new issue has the same id.
# Lead: pass over the epitaph only if that record is the same issue, by its time of creation.
. "$BUGS/lib.sh"
begin
ssh-keygen -q -t ed25519 -N '' -f ../key
export GIT_SSH_COMMAND="ssh -F /dev/null -i $work/key -o IdentitiesOnly=yes -o BatchMode=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null"
writes() { git commit -q --allow-empty -m "$RANDOM" && timeout 20 git push -q "ssh://git@$(host "$1"):7422/demo.git" "HEAD:refs/heads/b$RANDOM" 2>/dev/null; }
coppice key add ../key.pub --name deploy --repo demo --write >/dev/null && within 20 writes 2 || broken "the key does not work"
sleep 2
crash 2
within 30 coppice key revoke deploy || broken "the revocation"
if triggered; then within 30 coppice key add ../key.pub --name deploy --repo demo --read || broken "the key was not added again"; fi
writes 0 && broken "the revoked key writes"
sleep 2
crash 0 1
start 2
export COPPICE_URL=http://$(host 2):7400
within 60 coppice recover --accept-loss || broken "the recovery"
start 0 1 # Their disks are intact, and have the revocation.
within 120 healthy || broken "not healthy: $(coppice status)"
sleep 15
git commit -q --allow-empty -m sound && within 30 git push -q "$(url 0)" HEAD:refs/heads/sound || broken "no push works"
for i in 0 1 2; do writes $i && took+=" n$i"; done
coppice status --json | jq -r '.advice[]?' | grep deploy && sound "status names the key"
[ -z "$took" ] || fault "the nodes that stored the revocation are back, the cluster is healthy, and the key pushes through$took"
sound
