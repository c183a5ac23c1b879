package nodes

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

func TestANewNameIsRuledOutButNeverOneThatIsIndexed(t *testing.T) {
	defer func(usual int) { maxNewestNames = usual }(maxNewestNames)
	maxNewestNames = 8
	dir := t.TempDir()
	var stored []packstore.Name
	for start := range cluster.Epoch(3) {
		d, err := OpenDisk(dir)
		if err != nil {
			t.Fatal(err)
		}
		for i := range cluster.Epoch(40) {
			name := packstore.NewName(1, 1, 1+10*start+i/4)
			if !d.newest.rulesOut(name) {
				t.Errorf("pack %d after start %d was searched for", i, start)
			}
			if err := d.put(name, 1, packstore.AppendChecksummed(nil, name, 0, []byte{1})); err != nil {
				t.Fatal(err)
			}
			stored = append(stored, name)
			for _, name := range stored {
				if _, ok := d.find(name); !ok {
					t.Fatalf("%s is not found", name)
				}
			}
		}
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
