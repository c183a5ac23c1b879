package importer

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
)

// Left is what a source has that an import does not bring.
type Left struct {
	// Refs counts those that are neither branches nor tags, by the first two parts of their names.
	Refs map[string]int `json:"refs,omitempty"`
	// LFSFiles counts the pointers to Git LFS, and LFSBytes is the size of the files that they stand for.
	LFSFiles int    `json:"lfs_files,omitempty"`
	LFSBytes uint64 `json:"lfs_bytes,omitempty"`
}

// The specification of Git LFS bounds a pointer's size.
const minPointerBytes, maxPointerBytes = 120, 1023

var lfsPointer = regexp.MustCompile(`\Aversion https?://\S+\r?\n(?:.*\n)*oid sha256:[0-9a-f]{64}\r?\nsize (\d+)\s*\z`)

// Left finds what an import of the source will not bring.
func (s *Source) Left(ctx context.Context) (left Left, err error) {
	if left.Refs, err = s.otherRefs(ctx); err != nil {
		return left, err
	}
	err = s.eachSmallBlob(ctx, func(blob []byte) {
		if match := lfsPointer.FindSubmatch(blob); match != nil {
			size, _ := strconv.ParseUint(string(match[1]), 10, 64) // These are digits.
			left.LFSFiles, left.LFSBytes = left.LFSFiles+1, left.LFSBytes+size
		}
	})
	return left, err
}

// otherRefs counts no remote-tracking ref that is the same as the branch of its name.
func (s *Source) otherRefs(ctx context.Context) (map[string]int, error) {
	brought := make(map[Ref]bool, len(s.Refs))
	for _, ref := range s.Refs {
		brought[ref] = true
	}
	lines, err := s.Git(ctx, nil, "", "for-each-ref", "--format=%(if)%(symref)%(then)%(else)%(objectname) %(refname)%(end)")
	counts := map[string]int{}
	for _, line := range lines {
		digits, name, _ := strings.Cut(line, " ")
		id, _ := object.ParseID(digits) // Git has printed it.
		parts := strings.SplitN(name, "/", 4)
		if parts[1] == "remotes" {
			name = "refs/heads/" + parts[len(parts)-1]
		}
		if !brought[Ref{name, id}] {
			counts["refs/"+parts[1]]++
		}
	}
	if len(counts) == 0 {
		return nil, err
	}
	return counts, err
}

// eachSmallBlob visits the blobs that could be pointers. It goes through the packs and not through history, which is far
// quicker, and so may also visit some that no ref reaches.
func (s *Source) eachSmallBlob(ctx context.Context, visit func([]byte)) error {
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
	objects := stage(nil, func(_ io.Reader, out io.Writer) error {
		return s.run(ctx, nil, nil, out, "cat-file", "--batch-all-objects", "--unordered", "--batch-check")
	})
	blobs := stage(stage(objects, pickSmallBlobs), func(ids io.Reader, out io.Writer) error {
		return s.run(ctx, nil, ids, out, "cat-file", "--buffer", "--batch=%(objectsize)")
	})
	stage(blobs, func(in io.Reader, _ io.Writer) error { return readBlobs(bufio.NewReader(in), visit) })
	return stages.Wait()
}

func pickSmallBlobs(objects io.Reader, ids io.Writer) error {
	lines, out := bufio.NewScanner(objects), bufio.NewWriter(ids)
	for lines.Scan() {
		id, digits, _ := strings.Cut(lines.Text(), " blob ")
		if size, _ := strconv.Atoi(digits); size >= minPointerBytes && size <= maxPointerBytes {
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
