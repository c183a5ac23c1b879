package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	maxTries   = 4
	retryPause = time.Second
)

// refusal is the server's word on a ref that it did not update.
type refusal protocol.Result

func (r refusal) Error() string { return fmt.Sprintf("[remote rejected] %s (%s)", r.Ref, r.Reason) }

// passingReason matches the reasons that another try may not meet. Words are all that Git's protocol has.
var passingReason = regexp.MustCompile(`(try|command) again|^outcome unknown|^the (server|upload|request) `)

func (r refusal) lasts() bool { return !passingReason.MatchString(r.Reason) }

// tooLarge matches the refusals of a pack's size: in bytes, in objects, once expanded, or of one delta.
var tooLarge = regexp.MustCompile(`push fewer commits at a time|a delta involves an object of`)

func isTooLarge(err error) bool { return err != nil && tooLarge.MatchString(err.Error()) }

// pushWhole uses no deltas, so that the pack expands by little.
func (im *importer) pushWhole(ctx context.Context, u update) error {
	u.whole = true
	return im.pushPatiently(ctx, u)
}

// pushPatiently tries again after a failure, as a repeated push is harmless.
func (im *importer) pushPatiently(ctx context.Context, u update) error {
	for try := 1; ; try++ {
		_, err := im.push(ctx, u)
		refused, isRefusal := errors.AsType[refusal](err)
		if mayLackBase := isRefusal && u.borrows && im.anyRejected(); mayLackBase {
			u.borrows, u.commits = false, max(u.commits, 1)
			if u.bases, err = im.target.common(ctx, im.source, u.New); err != nil {
				return err
			}
			continue
		}
		isLast := err == nil || try >= maxTries || isRefusal && refused.lasts()
		if isLast || !wait.For(ctx, time.Duration(try)*retryPause) {
			return err
		}
		im.progress.Tell(fmt.Sprintf("a push failed, and is being tried again: %v", err))
	}
}

// push returns the refs that were updated, and why any was not.
func (im *importer) push(ctx context.Context, updates ...update) (applied map[string]bool, err error) {
	var commands []protocol.Update
	for _, u := range updates {
		commands = append(commands, u.Update)
	}
	var report *protocol.Report
	send := func(pack io.Reader) (err error) {
		report, err = im.target.push(ctx, commands, io.TeeReader(pack, counter{&im.progress.Bytes}))
		return err
	}
	if (&protocol.PushRequest{Updates: commands}).HasPack() {
		form := []string{"--thin"}
		if updates[0].whole {
			form = []string{"--no-reuse-delta", "--window=0"}
		}
		err = im.source.packRevisions(ctx, im.revisions(updates), send, form...)
	} else {
		err = send(strings.NewReader(""))
	}
	if err != nil {
		return nil, err
	}
	applied = map[string]bool{}
	for _, result := range report.Results {
		if result.Reason == "" {
			applied[result.Ref] = true
		} else {
			err = errors.Join(err, refusal(result))
		}
	}
	if err == nil && len(applied) < len(updates) {
		err = fmt.Errorf("the server did not report on every ref: %s", report.UnpackError)
	}
	return applied, err
}

// revisions is what `git pack-objects` is asked for. The bases of a short branch are called shallow, or Git would walk all of
// trunk between the oldest and the latest of a batch.
func (im *importer) revisions(updates []update) string {
	var shallows, revisions strings.Builder
	for _, u := range updates {
		if u.commits == 0 {
			continue
		}
		fmt.Fprintln(&revisions, u.New)
		if isLaterStep := im.goesInSteps(u) && !u.Old.IsZero(); isLaterStep {
			fmt.Fprintf(&revisions, "^%s\n", u.Old)
		}
		for _, base := range u.bases {
			fmt.Fprintf(&revisions, "^%s\n", base)
			if !im.goesInSteps(u) {
				fmt.Fprintln(&shallows, "--shallow", base)
			}
		}
	}
	return shallows.String() + revisions.String()
}

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return len(p), nil
}
