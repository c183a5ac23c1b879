# In version 0 over HTTP, a refused `--deepen` stayed refused until its branch moved

**How it showed.** A branch was deleted between two requests of a `--deepen`, which was rightly refused. The same command was then refused again, though
nothing had moved since. Git before 2.26 speaks version 0 unless it is told otherwise.

**Cause.** [The first fetch may only be standing still](stalled-deepen-taken-for-another.md), and its last request would be the same as the second's, byte for byte.

**Fix.** `--deepen` now [depends on the request alone](../deepening.md), so it is never refused. Under the older rule no fix was possible at one URL. The two need different packs, so to answer that request may break a clone. Notes that expired, or that the last request took away,
[were tried](deepen-race-corrupts-clone.md), and each let a clone be broken.

A redirect of the advertisement could give each fetch a URL of its own. Tried through a proxy, Git 2.39 sent all its later requests there. But with
`http.followRedirects=false` the fetch failed. The advertisement comes before the client says that it will deepen, so such clients would lose
their plain fetches too. That is worse than a refusal which names its remedy.

Two more ways were reasoned about, and not built:

| Option | Why not |
|---|---|
| Send one pack that suits every boundary that was told. | It hands a deleted branch's history to a fetch that began after the deletion, and it fails once that is collected. |
| Vary the advertised capabilities, which Git repeats in every request. | Only a bit or two are harmless to vary, so a retry would pass by chance. |

**Test.** `TestVersion0DeepensWhatItWantsWhateverMovesBetweenItsRequests`.
