# Among over 1,000 tags, `git push --follow-tags` always failed

**How it showed.** A change for the merge queue was refused as not pushed on its own, and so was an atomic push. With a confined token, or protected tags,
the branch moved, but every tag was rejected and Git exited with 1. The server had all those tags already. A model testing Git clients found it.

**Cause.** A push is not shown so many tags, so Git asks to create each. The rules were applied before anything had read the tags.

**Fix.** If some part of a push would be refused, the gateway first reads the tags that it creates. Those that are as asked are reported as done, and
the rest of the push is judged without them. A second model found that a quota, or a protected branch with a tag's name, still refused such a push.
So the tags are also read for any push of several refs that may not have been shown them.

**Cost.** Such a push reads its tags, though it may then be refused all the same. Git still sends them all, each time.

**Test.** `follow-tags.txtar` in `test/scenarios`.
