# One dead name server failed large pushes

- **Found by** a model testing from outside.
- **How it showed.** While the first of two name servers was silent, nodes could open no link, so a push of 3 MB failed after each idle minute. `status` called the bucket out of order.
- **Cause.** A dial's 3 s included its lookup, and a resolver waits 5 s for a server. Each dial began again with the silent one.
- **Fix.** `support/redial` remembers where each name led. If a lookup fails or takes 50 ms, it dials there, and goes on with the lookup for 15 s. A new answer is dialled at once. Nodes and the bucket both use it.
- **Cost.** One address for each name. A process that has just started knows none, and waits for its first lookups.
- **Tests.** Those of `support/redial`.
