package fetch

import (
	"testing"
	"time"
)

// These change a limit for a test that is not parallel.

// SetMaxScannedKeys sets how many refs and pins one request scans.
func SetMaxScannedKeys(t *testing.T, keys int) { setLimit(t, &maxScannedKeys, keys) }

// SetWalkMemory sets how many ids a walk may hold, and has it forget long before that.
func SetWalkMemory(t *testing.T, ids int) {
	setLimit(t, &maxPicks, ids)
	setLimit(t, &maxRememberedIDs, ids/8)
}

// SetCopyMemory sets how many ids a copy may hold, and makes any span of over 8 entries a long one.
func SetCopyMemory(t *testing.T, ids int64) {
	setLimit(t, &maxIDs, ids)
	setLimit(t, &roomyIDs, ids/8)
	setLimit(t, &smallSpanEntries, 8)
	setLimit(t, &fewIndexedLines, 1)
}

// SetLargePlanItems sets how many items make a plan large, and has every plan moved to a file.
func SetLargePlanItems(t *testing.T, items int) {
	setLimit(t, &largePlanItems, items)
	setLimit(t, &maxKeptPieces, 0)
}

// SetResendAllowance sets how many bytes a walk sends before it finds out whether the client has them.
func SetResendAllowance(t *testing.T, bytes int64) { setLimit(t, &resendAllowanceBytes, bytes) }

// SetHeldBytes sets how much of an answer is held back.
func SetHeldBytes(t *testing.T, bytes int) { setLimit(t, &heldBytes, bytes) }

func setLimit[T any](t *testing.T, limit *T, value T) {
	usual := *limit
	*limit = value
	t.Cleanup(func() { *limit = usual })
}

var MaxNumberedEntries = maxNumberedEntries

// CrowdOutBundles stands for other listings that bring as many bundles as a node keeps.
func (f *Fetcher) CrowdOutBundles() {
	for _, ref := range []string{"a", "b", "c"} {
		f.bundles.put(refKey{ref: ref}, new(bundle), maxBundledBytes, time.Now())
	}
}
