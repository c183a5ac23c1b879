# A prune drops older unlisted refs

- **Found by** reading the guide, which admits it. It is open.
- **How it shows.** Past a user's latest 256 unlisted refs, or 16 that it only named, `git fetch --prune` drops their tracking refs. The server keeps the refs.
- **Cause.** Git asks for every branch and does not say which ones the clone tracks. The server lists a bounded guess, and Git takes the rest for deleted.
- **Why it is not fixed.** Any bound has this edge, and an agent's name can own millions of refs. The `/~` URL lists them all.
- **Test.** `TestEveryRefThatWasNamedStaysListed`, which is expected to fail.
