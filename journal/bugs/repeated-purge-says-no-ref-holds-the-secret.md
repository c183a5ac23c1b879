# A repeated purge said that no ref held the secret

- **Found by** a model testing c794797d from outside.
- **How it showed.** The first purge named a twin branch, and the repeat named none.
- **Cause.** To hide a pin forgets how far it borrowed, so the repeat sought nothing.
- **Fix.** A discarded pin that is hidden already makes the answer unsure. "Nothing to purge" says that it has sought nothing.
- **Test.** `TestARepeatedPurgeDoesNotSayThatNoRefHoldsWhatItHasHidden`.
- **Cost.** A trunk that was forced long ago is unsure for as long as it borrows its old line.
