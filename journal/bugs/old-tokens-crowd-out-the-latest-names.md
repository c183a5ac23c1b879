# Old tokens crowded out the latest names

**Found by** a model testing from outside.

**How it showed.** After seven renewals, `git push origin :` passed over 5 of the 12 branches last fetched by name. After 300, a prune dropped half of the last ten.

**Cause.** Other credentials had equal shares of a read, whatever their age, and notes of clones counted as credentials. Only the first 256 sets were read.

**Fix.** A read pages through all of a user name's sets. It takes the latest by stamp, and a fetch adds fair shares. Notes come apart from names.

**Cost.** Past 16 MiB or 65,000 sets under one user name, its plain fetches and pushes fail, and advise `coppice names forget`. While a member of 0.5 answers, that is 1 MiB or 4,096 sets.

**Test.** `TestTheLatestNamesAreFoundAmongAnyNumberOfCredentials` and `TestNoEarlierTokensCrowdTheLatestNamesOutOfAPush`.
