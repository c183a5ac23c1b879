# A stalled body was dropped after 60 s, and not 30, at a node that offloads

- **Found by** a model.
- **Cause.** The node read a request's body to hand it over, and waited 30 s. It then served the request itself, with a new allowance.
- **Fix.** The second reader is given the first one's failure.
- **Test.** `TestAFullGatewayWaitsOnlyOnceForABodyThatHasStalled`.
