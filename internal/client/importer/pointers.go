package importer

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
)

const minPointerBytes = 100

// AllPointers returns the files in Git LFS that the history of the source's refs points to.
func (s *Source) AllPointers(ctx context.Context) ([]lfs.Pointer, error) {
	// To go through the packs is far quicker than to walk history, and usually shows that there are none.
	if stored, err := s.pointersAmong(ctx, "", []string{"cat-file", "--batch-all-objects", "--unordered", "--batch-check"}); len(stored) == 0 {
		return nil, err
	}
	var tips []object.ID
	for _, ref := range s.Refs {
		tips = append(tips, ref.ID)
	}
	return s.Pointers(ctx, tips, nil)
}

// Pointers is AllPointers for what tips reach and stops do not. Any of them that the repository lacks is ignored.
func (s *Source) Pointers(ctx context.Context, tips, stops []object.ID) ([]lfs.Pointer, error) {
	return s.pointersAmong(ctx, revisions(tips, stops),
		[]string{"rev-list", "--objects", "--no-object-names", "--ignore-missing", "--stdin"}, []string{"cat-file", "--buffer", "--batch-check"})
}

// pointersAmong reads the small blobs that a pipeline of Git commands lists, given its input.
func (s *Source) pointersAmong(ctx context.Context, input string, listing ...[]string) ([]lfs.Pointer, error) {
	var stages errgroup.Group
	// stage runs one part of a pipeline, and returns its output.
	stage := func(in *io.PipeReader, run func(io.Reader, io.Writer) error) *io.PipeReader {
		next, out := io.Pipe()
		stages.Go(func() error {
			if in != nil {
				defer in.Close()
			}
			defer out.Close()
			return run(in, out)
		})
		return next
	}
	var objects *io.PipeReader
	for i, args := range listing {
		objects = stage(objects, func(in io.Reader, out io.Writer) error {
			if i == 0 {
				in = strings.NewReader(input)
			}
			return s.run(ctx, nil, in, out, args...)
		})
	}
	blobs := stage(stage(objects, pickSmallBlobs), func(ids io.Reader, out io.Writer) error {
		return s.run(ctx, nil, ids, out, "cat-file", "--buffer", "--batch=%(objectsize)")
	})
	found := map[lfs.Pointer]bool{}
	visit := func(blob []byte) {
		if file, isPointer := lfs.ParsePointer(blob); isPointer && file.Size > 0 { // No client asks for the empty file.
			found[file] = true
		}
	}
	stage(blobs, func(in io.Reader, _ io.Writer) error { return readBlobs(bufio.NewReader(in), visit) })
	err := stages.Wait()
	return slices.SortedFunc(maps.Keys(found), func(a, b lfs.Pointer) int { return strings.Compare(a.OID, b.OID) }), err
}

func pickSmallBlobs(objects io.Reader, ids io.Writer) error {
	lines, out := bufio.NewScanner(objects), bufio.NewWriter(ids)
	for lines.Scan() {
		id, digits, _ := strings.Cut(lines.Text(), " blob ")
		if size, _ := strconv.Atoi(digits); size >= minPointerBytes && size <= lfs.MaxPointerBytes {
			fmt.Fprintln(out, id)
		}
	}
	return out.Flush()
}

func readBlobs(in *bufio.Reader, visit func([]byte)) error {
	for {
		header, err := in.ReadString('\n')
		if err != nil {
			return nil //nolint:nilerr // Git has ended, and says itself if it failed.
		}
		size, err := strconv.Atoi(strings.TrimSpace(header))
		if err != nil {
			continue // The object is missing.
		}
		blob := make([]byte, size+len("\n"))
		if _, err := io.ReadFull(in, blob); err != nil {
			return err
		}
		visit(blob[:size])
	}
}
