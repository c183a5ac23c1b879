package fetch

import "testing"

// These change a limit for a test that is not parallel.

// SetSweptKeys sets how many refs and holds one request sweeps.
func SetSweptKeys(t *testing.T, keys int) { setLimit(t, &sweptKeys, keys) }

// SetWalkMemory sets how many ids a walk may hold, and has it forget long before that.
func SetWalkMemory(t *testing.T, ids int) {
	setLimit(t, &maxPicks, ids)
	setLimit(t, &maxRememberedIDs, ids/8)
}

func setLimit(t *testing.T, limit *int, value int) {
	usual := *limit
	*limit = value
	t.Cleanup(func() { *limit = usual })
}
