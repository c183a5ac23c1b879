package push

// Limits that tests shrink, to reach with little data what only much would.
var (
	MaxChainBytes, FirstClassBytes             = &maxChainBytes, &firstClassBytes
	MaxCopyBytes, MuchCopyBytes, HugeLineBytes = &maxCopyBytes, &muchCopyBytes, &hugeLineBytes
	MaxHints                                   = &maxHints
	MaxScannedPins, MaxListedSearched          = &maxScannedPins, &maxListedSearched
)

// ShareIndexes sets how much memory the indexes of one credential's packs may take.
func (s *Pusher) ShareIndexes(bytes int64) { s.indexes.Most = bytes }
