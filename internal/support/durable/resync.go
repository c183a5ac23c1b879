package durable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// ErrUnwritten marks a failure to write, which says nothing of what a file holds.
var ErrUnwritten = errors.New("the disk takes no writes")

// Resync makes durable all that can be read of a file, which no one else may be writing. A sync is not enough: after one has failed,
// Linux keeps the pages that it could not write, and counts them as clean. So this writes again whatever the disk lacks.
func Resync(file *os.File) (failure error) {
	const pieceBytes = 64 << 10
	shown, err := os.ReadFile(file.Name())
	if err != nil {
		return err
	}
	_ = file.Sync() // What that fails to write is found below.
	dropCache(file)
	stored, at := make([]byte, pieceBytes), int64(0)
	for piece := range slices.Chunk(shown, pieceBytes) {
		if n, _ := file.ReadAt(stored[:len(piece)], at); !bytes.Equal(stored[:n], piece) {
			_, err := file.WriteAt(piece, at)
			failure = cmp.Or(failure, err)
		}
		at += pieceBytes
	}
	if err := cmp.Or(failure, file.Sync()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnwritten, err)
	}
	return nil
}

// Rewrite is Resync for the first few bytes of a large file, whose cached pages are worth keeping.
func Rewrite(file *os.File, firstBytes int) error {
	shown, err := io.ReadAll(io.NewSectionReader(file, 0, int64(firstBytes)))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(shown, 0)
	if err := cmp.Or(err, file.Sync()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnwritten, err)
	}
	return nil
}
