#!/bin/bash
# Title: The console offers its button for a change of which it shows no line, if a file has one NUL byte or the change marks it -diff.
# Class: security
# Takes: a writer's token
# Promise: docs/checks.md, a change's page "shows every commit"; static/browse.js, "Only here can it be approved, and only if all of it is shown".
# Shows: A change renames deploy.sh, and adds a command and a comment with a NUL. Its page says "renamed +0 −0" and "the content is the same, binary or too large",
#   and has the button. So does one that adds the command beside a .gitattributes. A click lands the command. The control has neither trick. It needs Chromium.
# Cause: review() in static/browse.js takes `!file.changes` for "nothing to show". merge.Unify counts no lines for a binary file, nor for one that is too large to read.
# Lead: Have the API say when the content differs and no patch is given, and withhold the button then. Ignore a change's own attributes on that page.
. "$BUGS/lib.sh"
REPLICAS=1 begin
{ echo '#!/bin/bash' && seq -f 'echo step %g' 60; } >deploy.sh && git add . && git commit -qm deploy && git push -q origin main || broken "the script"
dev=$(token --name dev --repo demo --write) ann=$(token --name ann --repo demo --write)
coppice policy set demo main --require-approval review=ann >/dev/null || broken "policy set"
queue() { git add -A && git commit -qm "$1" && git push -q "$(TOKEN=$dev url 0)" HEAD:refs/for/main 2>/dev/null && ids+=" $(git rev-parse HEAD)" || broken "the push"; }
git switch -q --detach main && git mv deploy.sh release.sh && echo 'echo UNSEEN' >>release.sh
if triggered; then printf '# \0\n' >>release.sh; fi
queue "Rename the script"
git switch -q --detach main && echo 'echo UNSEEN' >build.sh
if triggered; then echo '* -diff' >.gitattributes; fi
queue "Add a build"
python3 - "$COPPICE_URL" "$ann" $ids >"$work/pages" <<'PY' || broken "the browser: $(tail -3 "$work/browser.log")"
import json, os, subprocess, sys, time
base, token, *ids = sys.argv[1:]
browser = subprocess.Popen("exec chromium --headless --no-sandbox --disable-background-networking --disable-component-update "
    "--remote-debugging-pipe 3<&0 4>&1 >$CASE_FOLDER/browser.log 2>&1 </dev/null", shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
count, session = 0, {}
def call(method, **params):
    global count
    count += 1
    browser.stdin.write(json.dumps(dict(id=count, method=method, params=params, **session)).encode() + b"\0"); browser.stdin.flush()
    while True:
        answer = json.loads(b"".join(iter(lambda: browser.stdout.read(1) or sys.exit(1), b"\0")))
        if answer.get("id") == count:
            return answer.get("result", {})
def until(code):
    for _ in range(400):
        if value := call("Runtime.evaluate", expression=code).get("result", {}).get("value"):
            return value
        time.sleep(0.3)
    sys.exit(1)
session = dict(sessionId=call("Target.attachToTarget", flatten=True, **call("Target.createTarget", url=base + "/"))["sessionId"])
until(f"location.origin == '{base}' && (sessionStorage.token = '{token}')")
for id in ids:
    call("Page.navigate", url=f"{base}/coppice/demo/change/{id}?branch=main")
    text = until(f"location.href.includes('{id}') && document.querySelector('details') && [...document.querySelectorAll('details')].every((d) => d.children.length > 1) && view.textContent")
    offered = until("document.querySelector('button.approve') ? 'offered' : 'withheld'")
    print(offered, "shown" if "UNSEEN" in text else "unseen", json.dumps(text, ensure_ascii=False))
    if offered == "offered":
        until("document.querySelector('button.approve').click() || true"), until("view.textContent.includes('Approved.')")
call("Browser.close")
PY
cat "$work/pages"
grep -q '^offered unseen' "$work/pages" || sound
landed() { git fetch -q origin && git grep -qa UNSEEN origin/main; }
within 60 landed || broken "nothing landed"
fault "the button approved $(grep -c '^offered unseen' "$work/pages") changes whose command the page did not show, and trunk has it"
