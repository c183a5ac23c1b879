#!/bin/bash
# Title: `--secrets` refuses code that only names a PEM header, and ordinary names such as task_live_ID. 0.5 takes them all.
# Class: broken promise
# Takes: plain use
# Promise: D190, "a rule refuses only [an update] that breaks it".
# Shows: Five files with no secret are refused: a PEM header followed by a link to Java's manual, or by a link with a commit's id, and the names highs_HASH,
#   task_live_ID and pnpm_ID. The control changes one word of each.
# Cause: rules/secrets.go. keyBegins lets any 200 characters come before keyLine, which any 40 letters, digits and slashes match. isChance no longer asks for the
#   start of a word if a prefix ends in _ or has over four bytes, so ghs_, sk_live_, rk_live_, hf_ and npm_ match the ends of words.
# Lead: Decode the base64 and ask for a key's first bytes. Ask for the start of a word, or an escape, wherever a prefix is lower-case letters.
. "$BUGS/lib.sh" && . "$BUGS/lib_signers.sh"
REPLICAS=1 begin
coppice rule add demo secrets --secrets >/dev/null || broken "rule add"
kind=PRIVATE words=(highs task pnpm) && triggered || kind=PUBLIC words=(high job yarn)
refused=
offer() { printf '%s\n' "${@:2}" >"$1" && taken || refused+=" $1"; }
offer Pem.java "String body = pem.replace(\"-----BEGIN $kind KEY-----\", \"\");" "// https://docs.oracle.com/javase/8/docs/api/java/security/spec/PKCS8EncodedKeySpec.html"
offer pem.go "const header = \"-----BEGIN RSA $kind KEY-----\"" "// See https://github.com/golang/go/blob/$(git rev-parse HEAD)/src/encoding/pem/pem.go"
offer solver.mk "ARCHIVE = build/${words[0]}_$(git rev-parse HEAD).tar.gz"
offer fixture.json "{\"id\": \"${words[1]}_live_$(random 32 a-f0-9)\"}"
offer cache.yml "key: ${words[2]}_$(random 36)"
[ -z "$refused" ] || fault "refused for a secret that they lack:$refused"
sound
