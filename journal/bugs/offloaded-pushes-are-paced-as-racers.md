# Offloaded pushes were paced as racers

**Found by** a model testing from outside. Behind a full node, the advertisements of 240 users with private branches took up to 1.4 s. Offloading brought it in, and no release has it.

**Cause.** A gateway counts a try at its advertisement, and clears it at the push. A taker saw only advertisements, so every user who pushed twice passed for a racer on trunk.

**Fix.** Only a client's own gateway counts, and it offloads nothing for one who seems to race.

**Not tried.** A balancer that sends each request to another node also parts the two, now and then. By count, it would take 500 pushes a second through one node, by users who each push there several times in 15 s.

**Test.** `TestOnlyAClientsOwnGatewayTakesItForARacer`.
