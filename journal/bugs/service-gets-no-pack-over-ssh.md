# The service got no pack over SSH

- **Found by** a model testing c794797d from outside.
- **How it showed.** Its question had no `pack` for any push over SSH, or one that Git sent in chunks.
- **Cause.** Only a body of known length was attached.
- **Fix.** A stream is kept as it is read, up to 1 MiB.
- **Test.** `TestTheOperatorsServiceIsSentASmallPackThatCameAsAStream`.
- **Cost.** That much memory, in a repository with a service.
