package pebbledb

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestAManifestIsMadeDurableBeforeAnythingIsBuiltOnIt(t *testing.T) {
	dir := t.TempDir()
	image := spacetest.MountImage(t, dir)
	openAndClose := func() {
		db, err := pebble.Open(dir, Options(1))
		if err == nil {
			err = db.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	openAndClose()
	manifests, _ := filepath.Glob(filepath.Join(dir, "MANIFEST-*"))
	isStored := image.RubOut(manifests[len(manifests)-1], 0)
	if openAndClose(); !isStored() {
		t.Error("the database has run on a manifest that the disk lacks")
	}
}
