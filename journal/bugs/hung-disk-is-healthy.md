# A node whose disk hung counted as healthy, and `can-stop` let another node stop

**How it showed.** Thirty seconds after n3's file system was frozen, `status` said healthy and `can-stop n2` said yes.
Once n2 had stopped, no push succeeded.

**Cause.** A node's answers to pings, and its members' reports, come from memory. The probe of its disk only made peers
judge it slow, and dropped errors.

**Fix.** A node is not ready once its probe has hung or failed for 5 s, and says why. `can-stop` does not count such a
node's voters.

**Cost.** A node whose disk stalls for 5 s leaves the load balancer until the next write succeeds. For those first 5 s
it is still counted on.

**Test.** `TestANodeWhoseDiskHangsIsNotCountedOn` in `test/operations/disk_test.go`, which needs root.

**Found by** the review of bd82da2.
