package migrate

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/support/durable"
)

// markPrefix and a number name the empty file that says which format a folder's contents have reached.
const markPrefix = "format-"

// Marks returns the formats that a folder is marked with. There is one, except in a folder that is new, that
// is in format 0, or whose migration a crash has cut short.
func Marks(dir string) (formats []int, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		number, marks := strings.CutPrefix(entry.Name(), markPrefix)
		if format, err := strconv.Atoi(number); marks && err == nil {
			formats = append(formats, format)
		}
	}
	return formats, err
}

// Folder brings a node's folder from one format to another. Before it changes any data it calls claim, which must make
// older builds refuse the folder. The lowest of the folder's Marks is the format to start from after a crash.
func (p Plan) Folder(dir string, from, to int, claim func() error) error {
	if err := mark(dir, from); err != nil {
		return err
	}
	if err := claim(); err != nil {
		return err
	}
	for _, step := range p.between(from, to) {
		if step.Folder == nil {
			continue
		}
		slog.Info("migrating the folder", "format", step.Format, "step", step.Name)
		if err := step.Folder(dir); err != nil {
			return fmt.Errorf("migrating to format %d (%s): %w", step.Format, step.Name, err)
		}
	}
	return mark(dir, to)
}

// mark leaves a folder with the mark of one format. The new mark is durable before any other goes.
func mark(dir string, format int) error {
	old, err := Marks(dir)
	if err != nil || slices.Equal(old, []int{format}) {
		return err
	}
	path := func(format int) string { return filepath.Join(dir, fmt.Sprint(markPrefix, format)) }
	if err := errors.Join(os.WriteFile(path(format), nil, 0o600), durable.Sync(dir)); err != nil {
		return err
	}
	for _, other := range old {
		if other != format {
			err = errors.Join(err, os.Remove(path(other)))
		}
	}
	return errors.Join(err, durable.Sync(dir))
}
