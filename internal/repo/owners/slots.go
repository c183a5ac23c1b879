package owners

import "coppice.dev/coppice/internal/cluster"

// HomeSlots returns those that have a caller's rows and names.
func (who Namer) HomeSlots(rows *cluster.Rows) (slots []cluster.Slot) {
	for _, home := range who.homesOf(rows) {
		slots = append(slots, home.Family.Slot())
	}
	return slots
}
