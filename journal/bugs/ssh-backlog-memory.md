# One SSH connection could keep gigabytes that no session had read

**How it showed.** A reader's key sent packets of one byte to sessions that were not reading, and the node kept each of them.

**Cause.** SSH's window is 2 MiB for each session, and counts neither sessions nor packets. A packet of one byte takes about
50, and a connection has 32 sessions. A session that the server had closed could still be sent more.

**Fix.** The gateway counts what a key's connections have received, less what their sessions have read, and closes a
connection that adds to a backlog of over 512 MiB. A session counts until its client has closed it too. At first packets'
framing counted until a connection had no session, so a busy one was cut off after about a million commands or 200 GB. Now bytes count only
until the sessions that were open when they came have ended.

**Cost.** If over 256 large pushes of one key wait at one node, some are cut off where they once waited.

**Test.** `TestAnSSHKeyHasABoundOnWhatItHasSentThatIsUnread` and the test after it, in `internal/server/gateway`.
