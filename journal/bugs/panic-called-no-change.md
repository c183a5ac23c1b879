# The API's answer to a panic said that a change was not made

**How it showed.** By reading: a panic was answered with 500, and the API's description says that only a change answered with 504 may have been made.

**Cause.** The message said "outcome unknown", and the status did not.

**Fix.** A change that panics is answered with 504. The log and the metrics still count it as 500.

**Cost.** None.

**Test.** `TestAChangeThatMeetsABugIsOfUnknownOutcome` in `internal/server/api`.
