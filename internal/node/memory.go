package node

import (
	"cmp"

	"coppice.dev/coppice/internal/server/gateway"
)

// usualMemoryBytes is what the guide asks for, and what a node assumes if it cannot tell.
const usualMemoryBytes = 4 << 30

// shareMemory derives the allowances of requests from the node's memory.
func shareMemory() {
	gateway.AllowStrangers(cmp.Or(memoryBytes(), usualMemoryBytes) / 8)
}
