# The pages of branches can skip one

**Found by** a model testing from outside.

**How it showed.** A branch was deleted while a client followed the links of GitHub's `/branches`. Another, which was there throughout, was on no page.

**Cause.** A link carries only a page's number. `/tags` and `/git/matching-refs` share that code.

**Still open.** No fix has been tried. Put the last name in the link to the next page.

**Test.** [The script](../../test/bugs/pages-of-branches-skip-one.sh).
