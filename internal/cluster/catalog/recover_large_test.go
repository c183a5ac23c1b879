//go:build !race

package catalog

import "testing"

// The race detector takes so long over this much JSON that calls time out on a busy machine, so `make test` runs it without.
func TestMegabytesOfCatalogAreRecoveredInBatches(t *testing.T) {
	t.Run("from the node's own copy", func(t *testing.T) { recoverFromTheNodesCopy(t, 1000) })
	t.Run("from a newcomer's", func(t *testing.T) { recoverFromANewcomer(t, 1000) })
}
