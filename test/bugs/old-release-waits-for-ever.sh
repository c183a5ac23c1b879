#!/bin/bash
# Title: After an upgrade, a node of release 0.3 that knows its cluster but has no data waits for ever, and does not exit.
# Class: another broken promise.
# Takes: an operator's slip. COPPICE_RELEASE names the program of 065f5527.
# Promise: N70.
# Shows: its folder has only an identity, as when a removed node of that release has told it its cluster. In the control the folder is empty.
# Cause: that program does not look for newer releases' refusals while it waits to join.
. "$BUGS/lib.sh"
[ -x "${COPPICE_RELEASE:-}" ] || broken "set COPPICE_RELEASE"
FLAGS="--drain 100ms"
PROGRAM=$COPPICE_RELEASE begin
cp "$work/n2/identity" "$work/identity"
stop 0 1 2; start 0 1 2; within 60 healthy || broken "no upgrade"
stop 2
rm -r "$work/n2" && mkdir "$work/n2"
if triggered; then cp "$work/identity" "$work/n2"; fi
PROGRAM=$COPPICE_RELEASE start 2
gone() { ! kill -0 "${pid[2]}"; }
within 60 gone || fault "it still runs after a minute"
sound "$(tail -1 "$work/n2.log")"
