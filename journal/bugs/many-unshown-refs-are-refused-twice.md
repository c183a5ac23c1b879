# Many unshown refs are refused twice

- **Found by** a model testing from outside, with 300 refs. It is narrowed, and open.
- **How it shows.** A push that moves over 1,128 refs that it was not shown is refused for some of them again when it is repeated. The refusal names the `/~` URL, which works.
- **Cause.** A refusal leaves a hint for each ref, and an advertisement has room for only so many. That was 128.
- **Test.** `hints-after-refusals.txtar`. `many-unshown-refs-are-refused-once.txtar` is expected to fail.
