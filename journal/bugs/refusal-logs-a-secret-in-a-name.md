# The log of a refusal has a secret that was in a ref's name

**Found by** a model, in a review.

**How it showed.** The line "request refused" had the ref's name and the error, with another service's token in them. The line of the violation beside it had masked that.

**Cause.** The gateway took out only Coppice's own tokens.

**Fix.** It also masks all that `--secrets` would find. It logs no user name, except as an error quotes one.

**Test.** `TestASecretInTheNameOfARefusedRefIsNotLogged`.
