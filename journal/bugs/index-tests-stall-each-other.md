# The index's tests stalled each other

**Found by.** `TestEveryWriterOfAHotSetReadsItsOwnWrite`, in `make test`.

**How it showed.** One put got "its nodes are too slow" after 5 s, and two reads beside it lacked their writes. Whether those returned errors is unknown, since the test only now prints that.

**Cause.** The package ran a cluster on each of 32 cores, in one process, under the race detector. That test takes 0.6 s alone, and took 38 s among the others,
or 29 s at 065f5527.

**Fix.** The package runs at most six tests at once. That test then took 1.6 s, and the package no longer than before. No limit or assertion changed.
