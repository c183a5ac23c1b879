# SSH handshakes with no key ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** 2,000 connections each offered a list of algorithms with 250,000 commas, and fell silent. The node passed 4 GiB.
- **Cause.** Package ssh keeps a string for each comma, and only the number of strangers was bounded.
- **Fix.** What a connection sends before a request of its is admitted counts 24 times over, in one allowance for all. Past that, the lobby closes heavy connections. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryPortWeighsWhatAStrangerSends`, `TestUnadmittedInputStaysWithinTheAllowance`.
- **Cost.** A lock for each read of a handshake.
