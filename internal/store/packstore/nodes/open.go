package nodes

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"coppice.dev/coppice/internal/store/pebbledb"
)

// version numbers all that a Disk's folder holds.
const version = 2

// formatLine has a checksum, so that a flipped bit is not taken for a newer version.
func formatLine(version int) string {
	line := fmt.Sprint("coppice pack store ", version)
	return fmt.Sprintf("%s %08x\n", line, crc32.ChecksumIEEE([]byte(line)))
}

func (d *Disk) open() (err error) {
	for _, dir := range []string{segmentsDir, filesDir, uploadsDir} {
		if err := os.MkdirAll(d.path(dir), 0o700); err != nil {
			return err
		}
	}
	if d.lock, err = pebble.LockDirectory(d.dir, vfs.Default); err != nil {
		return err
	}
	if err = d.checkFormat(); err == nil {
		err = d.openPebble()
	}
	if err == nil {
		if err = d.openSegments(); err != nil {
			d.db.Close()
		}
	}
	if err != nil {
		d.lock.Close()
	}
	return err
}

func (d *Disk) checkFormat() error {
	line, err := os.ReadFile(d.path(formatFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var found int
	if _, err := fmt.Sscanf(string(line), "coppice pack store %d", &found); err != nil ||
		string(line) != formatLine(found) {
		return errors.Join(
			os.WriteFile(d.path(formatFile), []byte(formatLine(version)), 0o600),
			syncPath(d.path(formatFile)), syncPath(d.dir), syncPath(filepath.Dir(d.dir)),
		)
	}
	if found < version {
		return fmt.Errorf("its format is %d, and this binary knows only %d; take each repository out with "+
			"git clone --mirror under the older binary, and coppice import it into a new cluster", found, version)
	}
	if found > version {
		return fmt.Errorf("its format is %d, and this binary knows only %d; upgrade Coppice", found, version)
	}
	return nil
}

// openPebble treats a Pebble that is too damaged to open as lost. Packs are then found again in their files.
func (d *Disk) openPebble() error {
	damaged := func() (bool, error) {
		var err error
		d.db, err = pebble.Open(d.path(pebbleDir), d.pebbleOptions())
		// What the system refuses, such as for want of space or permission, an operator can mend.
		_, refused := errors.AsType[syscall.Errno](err)
		return err != nil && (!refused || pebbledb.IsDamage(err)), err
	}
	if again, err := damaged(); !again {
		return err
	}
	// These have no checksums, and Pebble writes them afresh.
	options, _ := filepath.Glob(d.path(pebbleDir, "OPTIONS-*"))
	for _, path := range options {
		os.Remove(path)
	}
	again, err := damaged()
	if !again {
		return err
	}
	slog.Error("the pack store's index is corrupt; starting with an empty one, and rebuilding it",
		"kept_in", d.path(corruptDir), "error", err)
	if err := errors.Join(
		os.RemoveAll(d.path(corruptDir)), os.Rename(d.path(pebbleDir), d.path(corruptDir)),
	); err != nil {
		return err
	}
	_, err = damaged()
	return err
}
