# The console approves a script that it does not show

**Found by** a model testing from outside.

**How it showed.** A change renamed a script, and added a command and one NUL byte. Its page said "renamed +0 −0", showed no line, and offered the button, which landed it. So did a change that marked its own files `-diff`.

**Cause.** `review` takes a file with no counted lines for one with nothing to show. None are counted in a binary file.

**Fix.** The API gives each file's earlier id, and the page has no button if any new content lacks a patch. So a change with an image is approved by `coppice queue approve`. The test is `TestAnApproverIsShownAllThatTheClickApproves`.
