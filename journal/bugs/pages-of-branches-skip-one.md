# The pages of branches could skip one

**Found by** a model testing from outside.

**How it showed.** A branch was deleted while a client followed the links of GitHub's `/branches`. Another, which was there throughout, was on no page.

**Cause.** A link carried only a page's number. `/tags` and `/git/matching-refs` share that code.

**Fix.** The link to the next page has the last name, and that page begins after it. That left the clients that keep only the link's number, as go-github does, and those that count.
A deletion leaves a pin for the grace period. While the list has one, the link's number is a hash of the last name, and a page that was counted gets 409.

**Not built.** To refuse every counted page is exact, but breaks programs on repositories that never lose a ref. To remember where each client's last page ended costs a write for each read, and cannot tell two clients of one token apart.

**Cost.** For an hour after a deletion, or while the list's refs have 4,096 pins, a client that counts gets only the first page. go-github must begin again if the first deletion comes between two pages, or takes a page's last ref.
A first page that has a next also reads the pins.

**What is left.** A client that counts can still skip a ref whose pin has gone by its next page: after a purge, on nearly full disks, or if it waits for longer than the grace period.

**Test.** `TestTheLinkToTheNextPageSkipsNoRefAfterADeletion` and `TestAPageOfRefsThatIsAskedForByNumberSkipsNoneOrIsRefused`.
