#!/bin/bash
# Title: To delete a topic breaks a blob:none clone, if that topic was standing in for trunk when it was cloned.
# Class: broken promise
# Takes: plain use
# Promise: D48, "to delete a topic cannot break a blob:none clone".
# Shows: a repository's first push is of a topic, which is cloned with blob:none. Then main is pushed and the topic deleted. After the grace period the clone is
#   told "not our ref" for a file of its own branch. The control pushes main first, and the topic's files then come with the clone.
# Cause: `lastsUpTo` in service/fetch/filter.go takes any line of Repo.Trunk for lasting, though a stand-in has no rule, and any writer may force or delete it.
# Lead: While Repo.HasStandIn(), treat trunk as any other topic.
. "$BUGS/lib_movers.sh"
cluster; must coppice settings set grace 10s; must coppice repo create demo; NEW=$(url 0)
must git init -b main author; cd author; must commit first; must git checkout --orphan topic; must commit file one; must commit file two
triggered || must git push "$NEW" main
must git push "$NEW" topic
must git clone --filter=blob:none -b topic "$NEW" "$work/blobless"
must git push "$NEW" main; must git push "$NEW" :topic
is_gone() { rm -rf "$work/probe"; git init -q "$work/probe" && ! git -C "$work/probe" fetch "$NEW" "$(git rev-parse topic)"; }
within 120 is_gone || broken "the topic is still served"
git -C "$work/blobless" show HEAD~:file >"$work/shown" 2>&1 || fault "$(grep -a -m1 fatal "$work/shown" | cut -c1-120)"
sound
