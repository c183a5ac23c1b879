#!/bin/bash
# Title: `rule add` takes --refs '{main,next}' and --deny-path 'ci,deploy', which guard nothing, and a link gets past a glob with a slash in its braces.
# Class: security
# Takes: plain use
# Promise: D190 and N110; CHANGELOG.md, "A new rule or policy that could guard nothing is refused, as is a pattern of refs with a comma".
# Shows: Each rule is added, `status` has no advice, and the push that it was meant to stop is taken. --deny-path takes braces, and --refs a list, so each is a natural
#   slip for the other. The control writes each pattern by itself.
# Cause: refsFlag splits at the comma before checkRulePattern can see it, and leaves "{main" and "next}". CheckTyping allows a comma outside braces.
#   parseGlob cuts the folders above a glob inside its braces, and drops those as invalid.
# Lead: Refuse braces in a pattern of refs, and a bare comma in a path. Expand braces before the folders are cut.
. "$BUGS/lib.sh" && . "$BUGS/lib_signers.sh"
REPLICAS=1 begin
open=
offer() { # what to commit, the rule's flags, and the control's
  local flags=$2 && triggered || flags=$3
  set -f && coppice rule add demo guard --replace $flags >/dev/null 2>&1 || { triggered && return; broken "rule add $flags"; }
  eval "$1" && ! BRANCH=${4:-} taken || open+=" [$flags]"
}
offer 'mkdir -p ci && echo x >ci/build' '--refs {main,next} --deny-path ci' '--refs main,next --deny-path ci' next
offer 'mkdir -p ci && echo x >ci/build' '--deny-path ci,deploy' '--deny-path ci --deny-path deploy'
offer 'mkdir -p x/workflows && echo x >x/workflows/a && ln -s x .github' '--deny-path {.github/workflows,ci}' '--deny-path .github/workflows --deny-path ci'
coppice status | grep -q 'guards less' && sound "status tells of it"
[ -z "$open" ] || fault "these were added, and stopped nothing:$open"
sound
