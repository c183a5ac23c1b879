package owners

import "coppice.dev/coppice/internal/cluster"

// HomeSlots returns those that have a caller's rows and names.
func (who Namer) HomeSlots(rows *cluster.Rows) []cluster.Slot {
	homes := who.appendHomes(make([]place, 0, 2), rows)
	slots := make([]cluster.Slot, len(homes))
	for i, home := range homes {
		slots[i] = home.slot()
	}
	return slots
}
