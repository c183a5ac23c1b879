# Many unshown refs are refused twice

- **Found by** a model testing from outside, with 300 refs.
- **How it shows.** A push that moves over 1,128 refs that it was not shown is refused for some of them again when it is repeated. The refusal names the `/~` URL, which works.
- **Cause.** A refusal leaves a hint for each ref, and an advertisement has room for only so many. That was 128.
- **Fix.** A caller's own refs are [always shown](../exact-listings.md). Of strangers', a refusal remembers 2,000, and tells each further one to use the `/~` URL, and not to try again.
- **Test.** `every-own-ref.txtar`, `hints-after-refusals.txtar` and `many-unshown-refs-are-refused-once.txtar`.
