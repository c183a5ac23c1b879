# A push that took a repository past 1,000 refs was refused as incomplete

**How it showed.** Git left out a file that a branch which it had been shown has. By the time the server wanted the file, the repository had too many refs to show, and one ref was refused for missing objects.

**Cause.** The server searched the refs that the push would be shown *now*. No gateway knows what an earlier request was shown.

**Fix.** Before it calls an object missing, a push searches up to 4,096 listed refs that it does not itself create. To remember each advertisement would have added a write to every push.

**Cost.** A push that does lack an object pays for that search. One is still refused once if the ref's prefix is unlisted while it runs, or others create over 3,000 listed refs meanwhile. Its repeat lands.

**Test.** `push-past-a-small-listing.txtar` in `test/scenarios/testdata`.
