# A limit: Git says "Authentication failed" of a sound token, if its server dies after the challenge

**Found by** a model testing 48e27d9f from outside, five times while nodes were killed. 10,650 direct requests under such faults got no 401.

**Cause.** Git asks with no token, gets status 401, and asks again with the token. If the second request gets no answer, the last status that Git has seen is 401, and it reports that.
A mock that closed its socket at that point showed it every time with Git 2.39 and 2.56. One broken connection is not enough, since curl then tries a new one: the server must stay away.

**Why it is a limit.** The command fails, as it should, and only Git's words are wrong. Git's own server gets the same words. With `http.proactiveAuth`, which the guide now advises,
there is no challenge, and Git reports the broken connection.

One of the five was not seen to coincide with a kill. Its record was not kept, and about 2,000 landings among some 45 kills did not show another.

**Test.** `TestGitBlamesItsTokenIfAnyServerDiesAfterTheChallenge`.
