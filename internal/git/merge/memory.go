package merge

import (
	"bytes"
	"context"

	"coppice.dev/coppice/internal/git/object"
)

const (
	// lineBytes is the memory of one line in the tables of a comparison.
	lineBytes = 96
	// likenessBytes is the memory of one pair of similar files, in all the lists that have it.
	likenessBytes = 96
)

// scratch is Objects for one step, such as the comparison of two files, after which all that the step has read or kept is garbage.
type scratch struct {
	Objects
	bytes int
}

func (s *scratch) Read(ctx context.Context, id object.ID) ([]byte, error) {
	data, err := s.Objects.Read(ctx, id)
	if err == nil {
		s.bytes += len(data)
	}
	return data, err
}

func (s *scratch) Keep(ctx context.Context, bytes int) error {
	err := s.Objects.Keep(ctx, bytes)
	if err == nil {
		s.bytes += bytes
	}
	return err
}

func (s *scratch) Release(ctx context.Context, bytes int) {
	s.Objects.Release(ctx, bytes)
	s.bytes -= bytes
}

// end releases all that the step has.
func (s *scratch) end(ctx context.Context) { s.Release(ctx, s.bytes) }

// notePath pays for a path at which trees differ. Whoever is told of it may keep it.
func notePath(ctx context.Context, objects Objects, folder, name string) error {
	if err := objects.Work(ctx, pathBytes+len(folder)); err != nil {
		return err
	}
	return objects.Keep(ctx, pathBytes+len(folder)+len(name))
}

// comparisonBytes is the memory of comparing some texts by lines: a copy of each, the tables, and the result.
func comparisonBytes(texts ...[]byte) (sum int) {
	for _, text := range texts {
		sum += 3*len(text) + lineBytes*bytes.Count(text, []byte("\n"))
	}
	return sum
}
