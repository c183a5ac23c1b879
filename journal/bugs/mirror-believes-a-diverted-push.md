# A mirror reported pushes that went to another server

**Found by** a model testing from outside.

**How it showed.** With `url.NEW.pushInsteadOf`, `mirror --push` said that refs had gone out, and the old server never got them.

**Cause.** Git listed one server and pushed to another, and the mirror took the latter's word.

**Fix.** If the two URLs differ, a push counts only once the old server lists it. To refuse the setting would stop those who fetch over HTTP and push over SSH.

**Cost.** For them, one more listing for each 100 refs that go out.

**Test.** `mirror-checks-a-diverted-push.txtar`.
