# One credential could take every exhaustive search of a node

**How it showed.** While one token kept asking for five ids that did not exist, another's search was refused as overloaded.

**Cause.** A node had two permits for such searches, and one credential could hold both. Credentials took turns, but a search
of a large repository can last longer than the 5 s for which the next in turn waits.

**Fix.** A node has three permits, and one credential may have two.

**Cost.** Several credentials together can keep one more core searching. A search may wait 5 s in each of two queues.

**Test.** `TestOneCredentialCannotTakeEveryExhaustiveSearch` in `internal/service/fetch`.
