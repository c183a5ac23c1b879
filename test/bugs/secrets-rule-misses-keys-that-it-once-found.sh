#!/bin/bash
# Title: `--secrets` takes private keys that 0.5 refuses: in JSON that escapes its slashes, as PHP writes it, or in short or padded lines.
# Class: security
# Takes: plain use
# Promise: N109, "--secrets refuses a new private key".
# Shows: Of 16 new Ed25519 keys in such JSON, about one in six is taken. So is an RSA key in lines of 32, and one whose lines are padded with blanks.
#   The control has the same keys as OpenSSL writes them.
# Cause: rules/secrets.go. keyLine needs 40 characters in a row, where 32 did, within 200 of the header, where blanks had no bound. `\/` ends such a row.
# Lead: Take out escapes, quotes and blanks before the match, and not only in essence.
. "$BUGS/lib.sh" && . "$BUGS/lib_signers.sh"
REPLICAS=1 begin
coppice rule add demo secrets --secrets >/dev/null || broken "rule add"
missed=
offer() { # file, and the command that reshapes the key
  if triggered; then "${@:2}"; else cat; fi <"$work/key" >"$1" && grep -q PRIVATE "$1" || broken "no key"
  ! taken || missed+=" $1"
}
as_php() { jq -Rs '{key: .}' | sed 's,/,\\/,g'; }
narrow() { sed -E '/^-/!s/.{32}/&\n/'; }
for i in $(seq 16); do # Those with an early slash, which 0.5 misses too, are left out.
  until openssl genpkey -algorithm ed25519 >"$work/key" || broken "no OpenSSL"; ! grep -qE '^.{0,31}/' "$work/key"; do :; done
  offer "php$i.json" as_php
done
openssl genpkey -algorithm rsa >"$work/key" 2>/dev/null
offer narrow.pem narrow
offer padded.pem awk '{ printf "%-240s\n", $0 }'
[ -z "$missed" ] || fault "private keys were taken:$missed"
sound
