#!/bin/bash
# Title: A client that follows the API's links through the pages of branches misses one that was there throughout, if another is deleted meanwhile.
# Class: wrong answer
# Takes: plain use
# Promise: D39, a listing is complete for what it covers, or it fails; D162, GitHub's API shows the refs that a fetch would.
# Shows: of 150 branches, one on the first page is deleted before the link to the second is followed. The branch that began the second page is on neither.
#   The control deletes nothing. Numbered pages are GitHub's form, but no page of the docs says that they can skip, and a fleet deletes branches all the time.
# Cause: `takePage` in server/api/github.go skips a count of refs, and the link carries only that count. /tags and /git/matching-refs share it.
# Lead: Put the last name in the link to the next page, as /api/v1 does. That also spares each page the scan of those before it.
. "$BUGS/lib_movers.sh"
cluster; pair app; must coppice repo create app
must git push "$NEW" main $(seq -f main:refs/heads/b%g 100 249)
page() { curl -sf -D "$work/head" -H "Authorization: Bearer $COPPICE_TOKEN" "$1" | jq -er '.[].name' >>"$work/names" || broken "a page failed"; }
page "$COPPICE_URL/api/v3/repos/coppice/app/branches?per_page=100"
next=$(grep -aoP '<\K[^>]+(?=>; rel="next")' "$work/head") || broken "there is no next page"
if triggered; then must git push "$NEW" :b100; fi
page "$next"
missed=$(seq -f b%g 101 249 | grep -vxFf "$work/names")
[ -z "$missed" ] || fault "no page had $missed"
sound
