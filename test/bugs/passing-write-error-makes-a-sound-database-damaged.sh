#!/bin/bash
# Title: If the database's writes fail with EIO while a member starts, it calls its files damaged, and its shard stays stuck once the disk is well.
# Class: broken promise
# Takes: an ordinary fault: writes of the database fail with EIO for 8 s, and the node is restarted when it exits. REPLICAS=3 has that on all three.
# Promise: a fault "may cost time"; status says that the shard "resumes by itself" once the data is back, and the data has never gone.
# Shows: No push is taken for 40 s after the disk is well. One more restart cures it, which nothing advises. The control has no errors.
# Cause: etcdgroup/internals_start.go, abandonStart. A start that fails to write ("failed to commit tx: input/output error") is no hindrance, so the member is distrusted, and its database stays locked.
. "$BUGS/lib.sh"
REPLICAS=${REPLICAS:-1}; nodes=$(seq 0 $((REPLICAS - 1)))
for i in $nodes; do
  truncate -s 1G img$i; mkfs.ext4 -q -b 4096 -J size=8 -N 20000 -E lazy_itable_init=0,lazy_journal_init=0 img$i; touch dev$i; mkdir n$i; mkfifo orders$i
  "$BUGS/failing_disk.py" img$i dev$i <orders$i >/dev/null & exec {orders[i]}>orders$i
  within 20 test -s dev$i && mount -o loop dev$i n$i || broken mount
done
begin
supervise() { local i; for i in $nodes; do kill -0 ${pid[i]} 2>/dev/null || start $i; done; }
triggered && for i in $nodes; do
  echo fail $(filefrag -v $work/n$i/groups/shard-1/member/snap/db | awk '/^ *[0-9]+:/ {gsub(/[.:]/," "); print $4*4096 "-" ($5+1)*4096}') >&${orders[i]}
done
commit second; timeout 5 git push -q origin HEAD:main 2>/dev/null
for second in $(seq 8); do sleep 1; supervise; done
for i in $nodes; do echo fail >&${orders[i]}; done # The disks are well again.
pushes() { supervise; git push -q origin HEAD:refs/heads/after; }
within 40 pushes && sound
grep -h 'files are damaged' $work/n?.log | cut -c1-300; coppice status | grep '^shard-1'
crash $nodes; start $nodes; within 60 pushes || broken "a restart does not help either"
fault "the shard was stuck for 40 s on sound disks, until one more restart"
