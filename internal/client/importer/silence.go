package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/support/silence"
)

// MaxSilence is how long a server may say nothing. No transfer's duration is bounded, since a first copy can take hours.
const MaxSilence = 10 * time.Minute

// ErrSilent ends a command that has shown no sign of life for too long.
var ErrSilent = silence.Err

var progressLine = regexp.MustCompile(`(?m)^(remote: )?\pL[\pL ]+: +\d+(%|, |\s*\r).*\n?`)

// Talk is Git for a fetch or a push, by any transport. It ends one that neither gets a packet nor reports progress for a time.
func (s *Source) Talk(ctx context.Context, patience time.Duration, env []string, input string, args ...string) ([]string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	life := watchdog{time.AfterFunc(patience, func() { cancel(ErrSilent) }), patience}
	defer life.timer.Stop()
	packets, trace, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer packets.Close()
	defer trace.Close()
	go func() { _, _ = io.Copy(life, packets) }() // until the pipe is closed

	var out, complaint bytes.Buffer
	env = slices.Concat(env, []string{"GIT_TRACE_PACKET=3", "GIT_TRACE_PACKFILE=3"})
	cmd := s.command(ctx, env, slices.Concat(args[:1], []string{"--progress"}, args[1:])...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &out, io.MultiWriter(&complaint, life)
	cmd.ExtraFiles = []*os.File{trace}
	err = cmd.Run()
	if err != nil && errors.Is(context.Cause(ctx), ErrSilent) {
		return nil, fmt.Errorf("git %s: %w for %v", args[0], ErrSilent, patience)
	}
	return linesOf(out.String()), explain(err, args[0], progressLine.ReplaceAllString(complaint.String(), ""))
}

// watchdog puts off its timer with each write.
type watchdog struct {
	timer    *time.Timer
	patience time.Duration
}

func (w watchdog) Write(p []byte) (int, error) {
	w.timer.Reset(w.patience)
	return len(p), nil
}

// Fetch gets the objects of some refspecs, and nothing else. It tries again after a silence, and with more patience, since Git is
// also silent while it checks a huge history.
func (s *Source) Fetch(ctx context.Context, env []string, refspecs string, args ...string) error {
	args = append([]string{
		"fetch", "--stdin", "--no-tags", "--no-prune", "--no-write-fetch-head", "--no-auto-gc", "--no-recurse-submodules",
	}, args...)
	for patience := MaxSilence / 2; ; patience *= 2 {
		if _, err := s.Talk(ctx, patience, env, refspecs, args...); !errors.Is(err, ErrSilent) || patience > time.Hour {
			return err
		}
	}
}
