# Commits of empty entries ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Six bodies of 33 MB each had millions of `{}` in `files`. The node passed 4 GiB.
- **Cause.** Three bytes become a struct of 90, and the entries were counted after decoding.
- **Fix.** `budget.Decoder` charges for a body's elements before any is decoded. The API and LFS batches have no other decoder. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryRouteChargesForWhatItMakesOfABody`.
- **Cost.** One more pass over a body. One of over about 700 KB takes a memory permit.
