# Over SSH, a large push of a tip that its ref already had printed "[new branch]" and then failed

**How it showed.** A model testing the clients found it. An unlisted branch was at the pushed commit already, and the pack was 9 MB. Git exited with 1.

**Cause.** The push needs no pack, so it read none. The session drained what was left only after a refusal, and so closed under a client that was still sending.

**Fix.** It also drains after a success that left the pack unread. A second model found that with `ControlMaster` the client then closed the channel
before it had the exit status, so that is now sent first.

**Cost.** None.

**Test.** `ssh.txtar`.
