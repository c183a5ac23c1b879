# `git fetch URL :NAME` could not find HEAD

**Cause.** Git asks for the six forms of the empty name, and counts on the first, the empty prefix, to match `HEAD`. Coppice looked for a ref with no name.

**Fix.** The empty name means `HEAD`.

**Test.** `fetch-head-by-no-name.txtar` in `test/scenarios/testdata`.
