#!/bin/bash
# Title: --secrets refuses a commit that only takes a leaked OpenPGP key out of a block, and leaves the old test key.
# Class: broken promise (docs/rules.md: it refuses a NEW private key). A regression of "Find a new key behind an old one".
# Cause: rules/private_keys.go hashes the whole block, so any change to it, even a removal or a new date of expiry, makes every key in it new.
# Lead: decode the block, and compare each secret-key packet. The control exports both keys again, and adds a comment.
REPLICAS=1
. "$BUGS/lib.sh"
begin
key() { gpg -q --batch --passphrase '' --quick-gen-key "$1" future-default default never 2>/dev/null || broken "no gpg"; }
key test@example.com; key leaked@example.com; gpg -a --export-secret-keys >keys.asc; git add . && git commit -qm fixture && git push -q origin main 2>/dev/null || broken "set-up"
coppice rule add demo no-secrets --secrets >/dev/null || broken "no rule"
gpg -a --export-secret-keys $(triggered && echo test@example.com) >keys.asc; echo "# keys" >>keys.asc; git commit -qam "Take out the leaked key"
git push -q origin main 2>../pushed && sound
grep -q 'private key' ../pushed && fault "$(grep rejected ../pushed)"; broken "$(cat ../pushed)"
