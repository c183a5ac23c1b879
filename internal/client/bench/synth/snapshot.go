package synth

import (
	"fmt"
	"math"
	"math/rand/v2"

	"coppice.dev/coppice/internal/git/object"
)

const (
	folderDepth     = 3 // below the root
	filesPerFolder  = 12
	medianFileBytes = 1 << 10 // compressed
)

// Snapshot appends to the pack a first commit of roughly so many files, and returns its id.
func (c *Corpus) Snapshot(files int, change Change, pack *Pack) object.ID {
	random := rand.New(rand.NewPCG(change.Seed, 0))
	width := int(math.Ceil(math.Cbrt(float64(files)/filesPerFolder) - 0.5))
	first := commit(c.folder(random, width, folderDepth, pack), object.ID{}, change)
	pack.add(first)
	return first.id
}

func (c *Corpus) folder(random *rand.Rand, width, depth int, pack *Pack) object.ID {
	var entries []object.TreeEntry
	for i := range filesPerFolder {
		file := blob(c.file(random, int(medianFileBytes*math.Exp(packSigma*random.NormFloat64()))))
		pack.add(file)
		name := fmt.Appendf(nil, "%s%d.go", word(random.Uint64()), i)
		entries = append(entries, object.TreeEntry{Mode: object.ModeFile, Name: name, ID: file.id})
	}
	for i := 0; i < width && depth > 0; i++ {
		name, id := fmt.Appendf(nil, "%s%d", word(random.Uint64()), i), c.folder(random, width, depth-1, pack)
		entries = append(entries, object.TreeEntry{Mode: object.ModeTree, Name: name, ID: id})
	}
	tree := whole(object.TypeTree, withEntries(nil, entries))
	pack.add(tree)
	return tree.id
}
