package nodes

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestABlobFileOfAnySizeIsWholeOnceSynced(t *testing.T) {
	for _, size := range []int{0, 1, 4096, directBytes - 1, directBytes, 3*directBytes + 777} {
		path, data := filepath.Join(t.TempDir(), "000001.blob"), make([]byte, size)
		rand.Read(data)
		file, err := blobFS{FS: vfs.Default}.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		for piece := range slices.Chunk(data, 20_001) {
			file.Write(piece)
		}
		err = file.SyncData()
		if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, data) {
			t.Errorf("%d bytes became %d: %v", size, len(got), err)
		}
		file.Close()
	}
}
