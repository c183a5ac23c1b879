package space

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"weak"
)

// nameless has the process's nameless files, which no listing of a folder shows. Some may have been closed.
var nameless struct {
	sync.Mutex
	files []namelessFile
	// wereOpen is how many the last pruning left.
	wereOpen int
}

type namelessFile struct {
	file weak.Pointer[os.File]
	// cache is set if the file is a cache's.
	cache weak.Pointer[CacheFile]
}

// newNameless returns a temporary file that goes when it is closed, or its process ends.
func newNameless(dir string, cache *CacheFile) (*os.File, error) {
	file, err := os.CreateTemp(dir, "coppice-")
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(dir, 0o700) == nil {
		file, err = os.CreateTemp(dir, "coppice-")
	}
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	nameless.Lock()
	defer nameless.Unlock()
	if len(nameless.files) > 2*nameless.wereOpen {
		nameless.files = slices.DeleteFunc(nameless.files, func(f namelessFile) bool { return f.stat() == nil })
		nameless.wereOpen = len(nameless.files)
	}
	nameless.files = append(nameless.files, namelessFile{weak.Make(file), weak.Make(cache)})
	return file, nil
}

// stat returns nil once the file is closed.
func (f namelessFile) stat() *syscall.Stat_t {
	info, err := f.file.Value().Stat()
	if err != nil {
		return nil
	}
	return info.Sys().(*syscall.Stat_t)
}

// eachNameless visits the nameless files that take room on the disk of a folder.
func eachNameless(dir string, visit func(f namelessFile, bytes int64)) {
	var folder syscall.Stat_t
	if atNearest(dir, func(dir string) error { return syscall.Stat(dir, &folder) }) != nil {
		return
	}
	nameless.Lock()
	files := slices.Clone(nameless.files)
	nameless.Unlock()
	for _, f := range files {
		if stat := f.stat(); stat != nil && stat.Dev == folder.Dev && stat.Blocks > 0 {
			visit(f, stat.Blocks*512)
		}
	}
}

// NamelessBytes is what the process's scratch files and caches take of the disk of a folder.
func NamelessBytes(dir string) (sum int64) {
	eachNameless(dir, func(_ namelessFile, bytes int64) { sum += bytes })
	return sum
}
