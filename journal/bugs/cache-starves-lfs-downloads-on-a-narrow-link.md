# A cache starved downloads of Git LFS on a narrow link

**Found by** a model testing from outside.

**How it showed.** With a cold cache and a link of 2 Mbit/s, seven downloads of eight got no byte in 30 s, and git-lfs timed them out.

**Cause.** Each download began up to 17 requests for parts, which share the link equally. So the part that a client waited for came last of all.

**Fix.** A request that a client waits for goes at once, and fails only after a minute with no byte. All others share one window, which grows while parts come within 2 s, and is halved by one that takes 4 s.
A file's last 512 bytes so far are held back, and serve as its keep-alives. Those also go out while home's heartbeats are late, as they are on a full link: each short wait used to begin the timer again.

**Cost.** On an idle link, a cold transfer of over 8 MiB takes one more round trip. A file's first part, of 256 KiB, must still come whole, so below 70 kbit/s for each download git-lfs needs one of its retries.

**Tests.** `TestOnANarrowLinkEveryDownloadKeepsGettingBytes`, `TestAPartMayTakeMinutesWhileItsBytesCome` and `TestOnAWideLinkTheWindowOpensInOneTrip`.
