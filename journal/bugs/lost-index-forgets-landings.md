# A change could land again after every copy of an index entry was lost

**How it showed.** In a test, a change landed on `dev` and was reverted. Every copy of the index was lost, and a clone pushed `dev` to trunk.
The change then landed on trunk a second time.

**Cause.** A push that was [sent the queue's copy](resent-copy-forgets-landing.md) learned what that stood for from the index alone. A first fix had
workers write lost lists again from the packs, which left any copy that was sent before they came to it, or that no line had any more.

**Fix.** The commit itself has the list, [in a signed header](../signed-landings.md).

**Test.** `TestACopyStillStandsForWhatLandedThoughTheIndexIsLost`, in `internal/service/mergequeue`.
