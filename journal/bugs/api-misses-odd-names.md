# The API missed odd names, totals and dates

- **Found by** a model reading 065f5527.
- **How it showed.** `/commits/fix/status` and a `readme.txt` got 404, `stats` counted only 3,000 files, and a commit dated 1969 in its own zone made `git log` die.
- **Cause.** A route took the last word of the name, READMEs were a list of eight spellings, the cut of a diff was private, and the date was checked only in UTC.
- **Fix.** A status route with no such ref tries the whole name. The folder is searched for a README. `stats` counts up to 30,000 files, and is left out if it cannot. The date is refused.
- **Test.** `github_likeness_test.go` in `server/api`.
- **Cost.** A commit of over 3,000 files may take 10 s longer to show.
