package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"coppice.dev/coppice/internal/store/packstore/s3"
	"coppice.dev/coppice/internal/support/durable"
)

// Store is a folder or a bucket. A name is a folder of it, a slash and a file's name.
type Store interface {
	// Put returns once a file is durable, and does not keep data. No reader sees part of the file.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns a range of a file, or as much of it as there is. A negative size means the whole file. A missing file is
	// fs.ErrNotExist.
	Get(ctx context.Context, name string, offset, size int64) ([]byte, error)
	// List returns the size of each file in a folder, which need not exist.
	List(ctx context.Context, dir string) (map[string]int64, error)
	// Delete removes files, which need not exist.
	Delete(ctx context.Context, names ...string) error
}

const whole = -1

// IsStore reports whether a path or an address is that of some backups, and so not of a clone.
func IsStore(where string) bool {
	ids, _ := listManifests(context.Background(), folder(where), backupsDir)
	partial, _ := listManifests(context.Background(), folder(where), partialDir)
	return len(ids)+len(partial) > 0 || strings.HasPrefix(where, "s3:")
}

// OpenStore takes a folder's path, or a bucket's address.
func OpenStore(ctx context.Context, where string) (Store, error) {
	if strings.HasPrefix(where, "s3:") {
		address, err := s3.ParseAddress(where)
		if err != nil {
			return nil, err
		}
		return s3.OpenFiles(ctx, address)
	}
	if where == "" || strings.Contains(where, "://") {
		return nil, errors.New("backups are kept in a folder, or at s3://BUCKET/PREFIX")
	}
	if info, err := os.Stat(where); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s is not a folder", where)
	}
	return folder(where), nil
}

// folder lets only its owner read what it writes.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// maxPuts bounds how often a file is written, if prunes keep taking it for what an interrupted write left (I7).
const maxPuts = 16

func (f folder) Put(_ context.Context, name string, data []byte) (err error) {
	for range maxPuts {
		if err = f.putOnce(name, data); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// rename is a seam for tests.
var rename = os.Rename

func (f folder) putOnce(name string, data []byte) error {
	dir, base := filepath.Split(f.path(name))
	if err := makeDir(filepath.Clean(dir)); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(dir, base+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	_, err = temporary.Write(data)
	if err := cmp.Or(err, temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	return cmp.Or(rename(temporary.Name(), f.path(name)), durable.Sync(dir))
}

// makeDir is os.MkdirAll, made durable.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(makeDir(filepath.Dir(dir)), os.MkdirAll(dir, 0o700), durable.Sync(filepath.Dir(dir)))
}

func (f folder) Get(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	open, err := os.OpenInRoot(string(f), name)
	if err != nil {
		return nil, err
	}
	defer open.Close()
	end, err := open.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	if size >= 0 {
		end = min(end, offset+size)
	}
	data := make([]byte, max(end-offset, 0))
	_, err = open.ReadAt(data, offset)
	return data, cmp.Or(err, ctx.Err())
}

func (f folder) List(_ context.Context, dir string) (map[string]int64, error) {
	sizes := map[string]int64{}
	listed, err := os.ReadDir(f.path(dir))
	for _, entry := range listed {
		info, failure := entry.Info()
		if failure == nil {
			sizes[dir+entry.Name()] = info.Size()
		}
		err = cmp.Or(err, unlessAbsent(failure))
	}
	return sizes, unlessAbsent(err)
}

func (f folder) Delete(_ context.Context, names ...string) error {
	dirs := map[string]bool{}
	for _, name := range names {
		if err := unlessAbsent(os.Remove(f.path(name))); err != nil {
			return err
		}
		dirs[filepath.Dir(f.path(name))] = true
	}
	for dir := range dirs { // or a crash could bring back a manifest without its files
		if err := unlessAbsent(durable.Sync(dir)); err != nil {
			return err
		}
	}
	return nil
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
