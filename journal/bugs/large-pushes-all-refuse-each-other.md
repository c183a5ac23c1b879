# Large pushes all refused each other

- **Found by** a model testing from outside.
- **How it showed.** Three tokens each pushed 3.8 million objects to an idle node of 4 GiB. All were refused as an overload, at every try, though any one fitted.
- **Cause.** Each kept its index, and waited for the memory of the others. The first to time out freed nothing until it had ended, and by then the others had timed out too.
- **Fix.** A huge request that has seen another give up waits afresh.
- **Cost.** It may wait 80 s, and not 20, before it is refused.
- **Test.** `TestOfHugeRequestsThatWaitForEachOtherOneFinishes`.
