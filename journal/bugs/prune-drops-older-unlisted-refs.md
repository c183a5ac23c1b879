# A prune drops older unlisted refs

- **Found by** reading the guide, which admits it.
- **How it shows.** Past a user's latest 256 unlisted refs, or 16 that it only named, `git fetch --prune` drops their tracking refs. The server keeps the refs.
- **Cause.** Git asks for every branch and does not say which ones the clone tracks. The server lists a bounded guess, and Git takes the rest for deleted.
- **Fix.** A fetch lists [all of them](../exact-listings.md), and past a bound the command says so.
- **Test.** `every-own-ref.txtar`, `named-refs.txtar` and `TestNoNameIsForgottenInSilence`.
