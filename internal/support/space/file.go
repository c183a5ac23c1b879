package space

import (
	"errors"
	"io/fs"
	"os"
)

// NamelessFile returns a temporary file that goes when it is closed, or its process ends. It makes the folder if that
// has been lost. An empty dir is the system's.
func NamelessFile(dir string) (*os.File, error) {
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
	return file, nil
}
