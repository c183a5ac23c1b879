package fetch

import "testing"

// SetSweptKeys changes how many refs and holds one request sweeps, for a test that is not parallel.
func SetSweptKeys(t *testing.T, keys int) {
	usual := sweptKeys
	sweptKeys = keys
	t.Cleanup(func() { sweptKeys = usual })
}
