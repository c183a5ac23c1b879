//go:build linux

package rig

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPowerReturnsThoughTheDiskIsMountedElsewhere(t *testing.T) {
	d := &Disk{root: filepath.Join(t.TempDir(), "disk")}
	if err := d.create(true); err != nil {
		t.Skip("this machine mounts no disk images: ", err)
	}
	defer d.unmount()
	elsewhere := t.TempDir() // as a process does that has copied the table of mounts
	if err := run("mount", "--bind", d.root, elsewhere); err != nil {
		t.Fatal(err)
	}
	defer run("umount", elsewhere)
	for _, step := range []func() error{d.CutPower, d.RestorePower, func() error { return os.Mkdir(d.Dir(), 0o700) }} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
}
