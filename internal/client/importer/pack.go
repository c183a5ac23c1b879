package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Pack gives send a pack of all that wants and extras reach, and haves do not. The repository must have the
// wants. Any other that it lacks is ignored.
func (s *Source) Pack(ctx context.Context, wants, extras, haves []string, send func(io.Reader) error) error {
	var asked, input strings.Builder
	for _, id := range slices.Concat(wants, extras, haves) {
		fmt.Fprintln(&asked, id)
	}
	answers, err := s.Git(ctx, nil, asked.String(), "cat-file", "--batch-check=%(objectname)")
	if err != nil {
		return err
	}
	for i, answer := range answers {
		switch id, missing := strings.CutSuffix(answer, " missing"); {
		case missing && i < len(wants):
			return fmt.Errorf("%s does not have %s, which was lost", s.path, id)
		case missing:
		case i < len(wants)+len(extras):
			fmt.Fprintln(&input, id)
		default:
			fmt.Fprintln(&input, "^"+id)
		}
	}
	return s.packRevisions(ctx, input.String(), send)
}

func (s *Source) packRevisions(ctx context.Context, revisions string, send func(io.Reader) error, flags ...string) error {
	args := append([]string{"pack-objects", "--revs", "--stdout", "--delta-base-offset", "--quiet"}, flags...)
	pack, out := io.Pipe()
	packed := make(chan error, 1)
	go func() {
		err := s.run(ctx, nil, strings.NewReader(revisions), out, args...)
		out.CloseWithError(err)
		packed <- err
	}()
	err := send(pack)
	pack.Close()
	packErr := <-packed
	if err != nil {
		return errors.Join(err, packErr)
	}
	return nil
}
