# A hanging delivery held up other refs

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** 9 of 64 other refs' events came 8 s late.
- **Cause.** A pass waited for every request of a page.
- **Fix.** A request may outlive its pass, and gives up its place after 2 s.
- **Test.** `TestOtherRefsAreSentWhileARequestHangs`.
- **Cost.** A receiver that takes 10 s may have about 160 requests open for each outbox, where it had 16.
