# The upgrade forgot the names of an issuer's tokens

**Found by** a model testing from outside.

**How it showed.** After the upgrade from 0.4, a plain fetch pruned all that its caller had fetched by name with an issuer's token.

**Cause.** 0.4 filed names under the user name, and 0.5 looks under the subject, which 0.4 did not note.

**Fix.** Such a caller also reads its credential's set under its user name, and the one that all of that name's credentials shared. Nothing is stored, so clusters that 0.5 has migrated are put right too.

**Cost.** Two more reads for each listing, until a node has seen that both sets are empty.

**Test.** `TestTheHolderOfAnIssuersTokenKeepsTheNamesThatItHadUnderItsUserName`.
