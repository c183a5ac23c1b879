# Short headers with no token ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** 8,000 connections each sent 6,400 empty headers, and fell silent. The node passed 4 GiB.
- **Cause.** net/http makes a map of them as they come, and only the number of strangers was bounded.
- **Fix.** What a connection sends before a request of its is admitted counts 24 times over, in one allowance for all. Past that, the lobby closes heavy connections. A request with over 256 headers gets 431. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryPortWeighsWhatAStrangerSends`, `TestAHeadThatWouldSwellIsRefused`.
- **Cost.** A lock for each read of a request's head.
