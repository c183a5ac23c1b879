#!/bin/bash
# Title: A burst of events, as from a push of 200 tags, swamps a webhook's slow receiver. Many time out, and are delivered twice.
# Class: broken promise. The release has it too.
# Takes: plain use
# Promise: D159, "A failing delivery holds up ... no other ref".
# Shows: the receiver has one worker, and takes 0.3 s for an event. Many of the 200 events are repeated. In the control an event takes 0.03 s.
# Cause: service/webhook/requests.go. Each outbox begins 16 first tries at once, whatever the receiver takes.
. "${BUGS:?run this with ./try}/lib.sh"; . "$BUGS/lib_fleet.sh"
begin
receiver "with os.__dict__.setdefault('worker', __import__('threading').Lock()): sleep($(triggered && echo 0.3 || echo 0.03))"
coppice webhook add demo http://127.0.0.1:9000/ --secret 0123456789abcdef0123 >/dev/null || broken "webhook add"
git push -q origin $(seq -f 'main:refs/tags/v%g' 200) || broken "the push"
delivered() { coppice webhook list demo --json | jq '[.. | .delivered? // empty] | add'; }
finished() { sleep 1; (($(delivered) >= 200)); }
within 90 finished || fault "after 90 s the receiver has handled $(wc -l <"$work/heard") deliveries of 200 events, and has $(ss -Htn sport = 9000 | wc -l) connections; $(delivered) count as delivered"
(($(wc -l <"$work/heard") <= 240)) || fault "200 events took $(wc -l <"$work/heard") deliveries"
sound "$(wc -l <"$work/heard") deliveries"
