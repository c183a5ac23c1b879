# A script failed once in a hundred, since stock Git died of SIGPIPE

- **Found by** `make test` on a fresh clone of 0.5, in `create-only-at-the-same-commit.txtar`.
- **Cause.** Over `file://`, a push that has an option and nothing to send still writes the option, after `receive-pack` may have left. The fault was the test's.
- **Fix.** The script compares with `git http-backend`, by the new command `stock`. No other test gives a push option to a `file://` server.
