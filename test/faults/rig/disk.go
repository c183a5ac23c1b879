package rig

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	diskBytes = "16G" // the image is sparse

	// Linux's requests to a mounted file system.
	ioctlFreeze   = 0xC0045877
	ioctlThaw     = 0xC0045878
	ioctlShutdown = 0x8004587D
	// noLogFlush makes a shutdown drop all that was not synced, as a power cut does.
	noLogFlush = 2
)

// Disk is where a node keeps its data: a plain folder, or an ext4 image that is mounted there.
type Disk struct {
	root    string
	mounted bool
}

// Dir is the node's folder.
func (d *Disk) Dir() string { return filepath.Join(d.root, "data") }

func (d *Disk) image() string   { return d.root + ".img" }
func (d *Disk) backup() string  { return d.root + ".old" }
func (d *Disk) ballast() string { return filepath.Join(d.root, "ballast") }

func run(command ...string) error {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, out)
	}
	return nil
}

func (d *Disk) create(own bool) error {
	if err := os.MkdirAll(d.root, 0o700); err != nil || !own {
		return err
	}
	err := run("mkfs.ext4", "-q", "-m0", "-N65536", "-Jsize=16", "-Elazy_journal_init=1", d.image(), diskBytes)
	if err != nil {
		return err
	}
	return d.mount()
}

func (d *Disk) mount() error {
	err := run("mount", "-o", "loop,discard,noinit_itable", d.image(), d.root)
	d.mounted = err == nil
	return err
}

func (d *Disk) unmount() error {
	if !d.mounted {
		return nil
	}
	d.mounted = false
	// A child that is being forked holds, for a moment, whatever this process has open.
	err := run("umount", d.root)
	for try := 0; err != nil && try < 50; try++ {
		time.Sleep(100 * time.Millisecond)
		err = run("umount", d.root)
	}
	return err
}

// control never touches a file system that the rig did not make.
func (d *Disk) control(request uint, argument int) error {
	if !d.mounted {
		return errors.New("the node has no file system of its own")
	}
	dir, err := os.Open(d.root)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), request, argument)
}

// Stall makes every write and sync hang until the returned function is called.
func (d *Disk) Stall() (resume func(), err error) { return d.thaw, d.control(ioctlFreeze, 0) }

func (d *Disk) thaw() { _ = d.control(ioctlThaw, 0) } // it need not be frozen

// CutPower drops every write that was not synced. Kill the node, and then call RestorePower.
func (d *Disk) CutPower() error { return d.control(ioctlShutdown, noLogFlush) }

// RestorePower mounts the disk again.
func (d *Disk) RestorePower() error {
	if err := d.unmount(); err != nil {
		return err
	}
	// A process that has copied the table of mounts keeps the dead file system in use. To mount its image would bring that back,
	// and beside a new one it could still write there. So it is left with the image, and the node gets a copy.
	if d.isInUse() {
		fresh := d.image() + ".new"
		if err := run("cp", "--sparse=always", d.image(), fresh); err != nil {
			return err
		}
		if err := os.Rename(fresh, d.image()); err != nil {
			return err
		}
	}
	return d.mount()
}

// isInUse gives the image's loop device a moment in which to go.
func (d *Disk) isInUse() bool {
	for range 10 {
		if devices, err := exec.Command("losetup", "--associated", d.image()).Output(); err == nil && len(devices) == 0 {
			return false
		}
		time.Sleep(50 * time.Millisecond)
	}
	return true
}

// Fill takes all but spareBytes of the free space, until the returned function is called.
func (d *Disk) Fill(spareBytes uint64) (free func() error, err error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(d.root, &stat); err != nil || !d.mounted {
		return nil, errors.Join(err, errors.New("only a node's own file system can be filled"))
	}
	// This fails for want of space if the node writes meanwhile, having taken all that there is.
	_ = run("fallocate", "-l", fmt.Sprint(stat.Bavail*uint64(stat.Bsize)-spareBytes), d.ballast())
	return func() error { return os.Remove(d.ballast()) }, nil
}

// Wipe leaves the node with no data.
func (d *Disk) Wipe() error { return os.RemoveAll(d.Dir()) }

// Save copies the data of a node that is down.
func (d *Disk) Save() error { return run("cp", "-a", "--sparse=always", d.Dir(), d.backup()) }

// Restore puts back what Save copied.
func (d *Disk) Restore() error {
	if err := d.Wipe(); err != nil {
		return err
	}
	return errors.Join(run("mv", d.backup(), d.Dir()), run("sync", "-f", d.Dir()))
}

// FlipBits flips a few bits in some of the node's files, and returns their names. It aims at bytes
// that are not zero, since much of a file may only be reserved.
func (d *Disk) FlipBits(random *rand.Rand) (damaged []string) {
	const share, flipsPerFile, maxProbes = 0.3, 4, 4096
	// The node may be running, so any file may vanish at any step.
	_ = filepath.WalkDir(d.Dir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || random.Float64() > share {
			return nil
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil
		}
		defer file.Close()
		info, err := file.Stat()
		var flips int
		for probe := 0; err == nil && info.Size() > 0 && probe < maxProbes && flips < flipsPerFile; probe++ {
			at, b := random.Int64N(info.Size()), []byte{0}
			if _, err = file.ReadAt(b, at); err == nil && b[0] != 0 {
				_, err = file.WriteAt([]byte{b[0] ^ 1<<random.IntN(8)}, at)
				flips++
			}
		}
		if flips > 0 {
			damaged = append(damaged, strings.TrimPrefix(path, d.Dir()+"/"))
		}
		return nil
	})
	return damaged
}

// FlipRows flips a bit near some of the places where the databases of the node's members have any of the words.
func (d *Disk) FlipRows(random *rand.Rand, words ...string) {
	const flipsPerWord, bytesBefore, bytesAround = 4, 48, 160
	paths, _ := filepath.Glob(filepath.Join(d.Dir(), "groups", "*", "member", "snap", "db")) // the pattern is sound
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			continue // the node is running, so the file may be gone
		}
		data, _ := io.ReadAll(file)
		for _, word := range words {
			places := regexp.MustCompile(regexp.QuoteMeta(word)).FindAllIndex(data, -1)
			for range min(len(places), flipsPerWord) {
				at, b := int64(places[random.IntN(len(places))][0]-bytesBefore+random.IntN(bytesAround)), []byte{0}
				if _, err := file.ReadAt(b, at); err == nil {
					_, _ = file.WriteAt([]byte{b[0] ^ 1<<random.IntN(8)}, at) // there will be more
				}
			}
		}
		file.Close()
	}
}

// ShortenPacks deletes a third of the pack files of a node that is down, and cuts a third short.
func (d *Disk) ShortenPacks(random *rand.Rand) (err error) {
	segments, _ := filepath.Glob(filepath.Join(d.Dir(), "packs", "segments", "*")) // the patterns are sound
	files, _ := filepath.Glob(filepath.Join(d.Dir(), "packs", "files", "*", "*"))
	for _, path := range append(segments, files...) {
		info, statErr := os.Stat(path)
		switch draw := random.IntN(3); {
		case statErr != nil:
			return statErr
		case draw == 0:
			err = errors.Join(err, os.Remove(path))
		case draw == 1:
			err = errors.Join(err, os.Truncate(path, random.Int64N(1+info.Size())))
		}
	}
	return err
}
