# A cache starves downloads of Git LFS on a narrow link

**Found by** a model testing from outside.

**How it shows.** With a cold cache and a link of 2 Mbit/s, seven downloads of eight get no byte in 30 s, and git-lfs times them out.

**Cause.** Each download begins up to 17 requests for parts, which share the link equally. So the part that a client waits for comes last of all.

**Still open.** No fix has been tried. Give the cache one window, which grows only while parts come promptly, and serve waiting clients first.

**Test.** [The script](../../test/bugs/cache-starves-lfs-downloads-on-a-narrow-link.sh).
