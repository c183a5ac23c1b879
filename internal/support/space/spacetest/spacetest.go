// Package spacetest gives tests real disks that they can fill.
package spacetest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"coppice.dev/coppice/internal/support/space"
)

// SmallDisk returns a folder that is a disk of its own, or skips a test that may not mount one.
func SmallDisk(t *testing.T, mib int) string {
	dir := t.TempDir()
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", fmt.Sprintf("size=%dm", mib), "tmpfs", dir).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "--lazy", dir).Run() })
	return dir
}

// LeaveRoom resizes a SmallDisk, so that large writes may take just so many more bytes.
func LeaveRoom(t *testing.T, dir string, bytes int64) {
	disk, err := space.Measure(dir)
	if err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("mount", "-o", fmt.Sprint("remount,size=", disk.Bytes-disk.Room()+bytes), dir).CombinedOutput(); err != nil {
		t.Fatalf("cannot resize a small disk: %v: %s", err, out)
	}
}

// Fill takes every free byte of a SmallDisk, as another program might, until free is called or the test ends.
func Fill(t *testing.T, dir string) (free func()) {
	file, err := os.CreateTemp(dir, "filler-")
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	free = func() {
		file.Close()
		os.Remove(file.Name())
	}
	t.Cleanup(free)
	return free
}
