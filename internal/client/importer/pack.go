package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/packfile"
)

// heldPackBytes is how much of a pack must be ready before it is sent.
const heldPackBytes = 1 << 20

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
	err = s.packRevisions(ctx, input.String(), send)
	if err != nil && strings.Contains(err.Error(), packfile.LargeDelta) { // The clone stores it so. To make every delta afresh is slow.
		err = s.packRevisions(ctx, input.String(), send, "--no-reuse-delta")
	}
	return err
}

func (s *Source) packRevisions(ctx context.Context, revisions string, send func(io.Reader) error, flags ...string) error {
	wholeAbove := fmt.Sprint("core.bigFileThreshold=", packfile.DefaultLimits.ObjectBytes)
	args := append([]string{"-c", wholeAbove, "pack-objects", "--revs", "--stdout", "--delta-base-offset", "--quiet"}, flags...)
	pack, out := io.Pipe()
	packed := make(chan error, 1)
	go func() {
		err := s.run(ctx, nil, strings.NewReader(revisions), out, args...)
		out.CloseWithError(err)
		packed <- err
	}()
	// Git writes nothing while it counts and looks for deltas, and the server ends an upload that is silent for long.
	begun := bufio.NewReaderSize(pack, heldPackBytes)
	_, _ = begun.Peek(heldPackBytes) // The next read meets any failure again.
	err := send(begun)
	pack.Close()
	packErr := <-packed
	if err != nil {
		return errors.Join(err, packErr)
	}
	return nil
}
