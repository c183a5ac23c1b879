package push

// Limits that tests shrink, to reach with little data what only much would.
var MaxChainBytes, MaxCopyBytes, MuchCopyBytes, HugeLineBytes = &maxChainBytes, &maxCopyBytes, &muchCopyBytes, &hugeLineBytes
