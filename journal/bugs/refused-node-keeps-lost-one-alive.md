# A refused node at a lost node's address kept that node from being replaced

**How it showed.** A new machine had a lost node's address and a name of its own. It was refused, and its supervisor started
it every second. The lost node never became dead, even after `node remove`, and the groups' leaders kept changing.

**Cause.** A node acted by its address before the cluster had accepted its name. Its polls and pongs passed for the lost
node's. It also ran that node's members, whose admission moved the lead, and each new controller counted the silence from
zero.

**Fix.** A poll is no sign of life unless the node's copy lists it, and a pong carries the node's name. A node that is not
founding runs no member until it has a copy, nor at an address that the copy gives to another.

**Cost.** None.

**Test.** `TestANodeThatIsRefusedAnAddressIsNoSignOfLifeThere` in `test/operations/identity_test.go`.

**Found by** the review of bd82da2.
