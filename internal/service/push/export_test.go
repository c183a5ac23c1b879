package push

// Limits that tests shrink, to reach with little data what only much would.
var (
	MaxChainBytes, FirstClassBytes             = &maxChainBytes, &firstClassBytes
	MaxCopyBytes, MuchCopyBytes, HugeLineBytes = &maxCopyBytes, &muchCopyBytes, &hugeLineBytes
	MaxScannedPins                             = &maxScannedPins
)
