package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// keepAliveInterval is well within what proxies allow a silent connection.
	keepAliveInterval = 5 * time.Second

	// So many needless objects, or bytes of them, earn a push resentAdvice.
	manyResent, manyResentBytes = 100, 1 << 20
	resentAdvice                = "Git sent %d objects that were already here. To avoid that, run: git config push.negotiate true\n"
)

// receivePack serves a push, after its advertisement. It reads the commands, hands them on as a change (change.go), and
// reports what became of each ref.
func (g *Gateway) receivePack(ctx context.Context, x *exchange) error {
	req, err := protocol.ReadPushRequest(x.metered(ctx, memoryPerNameByte).packets())
	if err != nil {
		return x.tellOnSideband(ignoreEOF(cutShort(err)))
	}
	if len(req.Updates) == 0 {
		return nil // Git sends this before a large push, to learn whether it needs a token.
	}
	if !x.cameInTime() { // The commands fix all that a push can do, so its pack may come later than this.
		return x.tellOnSideband(unauthorized(auth.ErrExpired))
	}
	band := protocol.NewSideband(&x.out, req.Capabilities.Framing())
	alive := keepAlive{band: band, out: &x.out}
	ch := change{updates: req.Updates, options: parseOptions(req.Options), atomic: req.Capabilities.Has("atomic")}
	if req.HasPack() {
		if err := x.awaitPack(ctx); err != nil {
			return x.tellOnSideband(err)
		}
		ch.pack, ch.upload = x.rest()
		x.packUnread = true
		ch.received = func() {
			x.packUnread = false
			x.finishReading()
			alive.start()
		}
	}
	if x.buffered || !req.HasPack() && x.hasEnded() { // A queue may keep it waiting. A proxy takes a silent node for paused.
		alive.start()
	}
	var resent, resentBytes int64
	ch.resent = func(objects, bytes int64) { resent, resentBytes = objects, bytes }
	results := g.updateFromGit(ctx, &x.permits, ch)
	alive.stop()
	x.permits.end() // A push with no pack has a short request's permits, though its body may go on.
	x.finishReading()
	x.releaseShared()
	if resent >= manyResent || resentBytes >= manyResentBytes {
		_ = band.Progress(fmt.Sprintf(resentAdvice, resent)) // Close reports a failure.
	}

	if advice := g.Lister.AdvisePusher(x.Repo, updatesMade(results)); advice != "" {
		_ = band.Progress(advice + "\n") // Close reports a failure.
	}
	g.noteSHA1(ctx, x.Call, results)
	if x.Repo.TrunkUnsettled {
		_ = band.Progress(g.settleTrunk(ctx, x.Call, results)) // Close reports a failure.
	}
	g.contention.afterPush(ctx, x.Call, results[0])
	x.told = true
	return g.report(x, band, req, results)
}

// report tells the client what became of each ref, and returns the worst of it.
func (g *Gateway) report(
	x *exchange, band *protocol.Sideband, req *protocol.PushRequest, results []push.Result,
) (worst error) {
	report := protocol.Report{Results: make([]protocol.Result, len(results))}
	var unlisted int
	quoted := map[string]string{} // Many refs may be refused for one reason.
	for i, result := range results {
		report.Results[i].Ref = result.Ref
		if result.Err == nil && result.Note != "" {
			_ = band.Progress(result.Note) // Close reports a failure.
		}
		if result.Err == nil && result.Queued != "" {
			tellQueued(band, x.Repo, result)
			continue
		}
		if result.Err == nil {
			report.Results[i].Actual = tellApplied(band, req.Updates[i], result)
			continue
		}
		problem := problemFrom(result.Err)
		if worst == nil || problem.Status > problemFrom(worst).Status {
			worst = result.Err
		}
		if quoted[problem.Message] == "" {
			quoted[problem.Message] = x.quote(problem.Message)
		}
		report.Results[i].Reason = quoted[problem.Message]
		switch push.ReasonOf(result.Err) {
		case push.Stale:
			report.Results[i].Reason = problem.Message // Git knows these words, and adds its own advice.
		case push.Unlisted:
			unlisted++
		}
	}
	if unlisted > 0 {
		advice := "Among many refs, a push is shown only your own, and the last that you fetched by name.\n"
		if x.Who.IsShared() {
			advice = "Your token is a shared one, so a push is shown only the latest refs of its user name.\n" +
				"To fast-forward an older one at the first try, if you use no lease on its absence: git config push.pushOption " + optionFastForward + "\n"
		}
		if unlisted > 1 {
			advice += "To be shown them all at once, add /~ or /~/PREFIX to the URL.\n"
		}
		_ = band.Progress(advice) // Close reports a failure.
	}
	w := protocol.NewWriter(band)
	report.Write(w, req.Capabilities)
	err := errors.Join(w.Send(), band.Close())
	if worst == nil {
		return err
	}
	return worst
}

// tellApplied returns the update to report, if that is not the one that was asked for.
func tellApplied(band *protocol.Sideband, asked protocol.Update, result push.Result) protocol.Update {
	if branch, landing := mergequeue.Target(result.Ref); landing {
		return tellLanded(band, branch, result)
	}
	if result.Old != asked.Old && result.Old != result.New { // Git was not shown the branch, and would call it new.
		return protocol.Update{Ref: result.Ref, Old: result.Old, New: result.New}
	}
	return protocol.Update{}
}

// tellLanded names the commit that a landed change became, and returns the update to report. That is
// under a name outside refs/heads/, or Git would try to point its tracking ref at a commit that it lacks.
func tellLanded(band *protocol.Sideband, branch string, result push.Result) protocol.Update {
	format := "Landed on %s as %s\n"
	if result.Old == result.New {
		format = "Already on %s, as of %s\n"
	}
	branch = strings.TrimPrefix(branch, "refs/heads/")
	_ = band.Progress(fmt.Sprintf(format, branch, result.New)) // Close reports a failure.
	return protocol.Update{Ref: "refs/landed/" + branch, Old: result.Old, New: result.New}
}

// tellQueued says how to follow a change that waits for checks.
func tellQueued(band *protocol.Sideband, repo *cluster.Repo, result push.Result) {
	ref, _ := mergequeue.Target(result.Ref)
	const format = "Queued for %s, to land once its checks pass. To follow it:\n  coppice queue wait %s %s --branch %[1]s\n"
	_ = band.Progress(fmt.Sprintf(format, strings.TrimPrefix(ref, "refs/heads/"), repo.Name, result.New)) // Close reports a failure.
}

// tellOnSideband reports a push that could not be read. Git always asks for a sideband, and shows
// nothing that is sent outside it.
func (x *exchange) tellOnSideband(err error) error {
	if err != nil {
		x.finishReading()
		x.told = true
		_ = protocol.NewSideband(&x.out, protocol.Sideband64K).Fatal(x.quote(problemFrom(err).Message))
	}
	return err
}

// hasEnded waits for what follows the commands of a push with no pack, and reports whether that is the end of an HTTP request.
func (x *exchange) hasEnded() bool {
	in, ok := x.in.(*bufio.Reader)
	if !ok || !x.stateless {
		return false
	}
	_, err := in.Peek(1)
	return errors.Is(err, io.EOF)
}

// keepAlive breaks the silence from the end of a push's request to its report.
type keepAlive struct {
	band *protocol.Sideband
	out  *output

	mu    sync.Mutex
	timer *time.Timer
}

func (k *keepAlive) start() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.timer != nil {
		return
	}
	k.timer = panics.AfterFunc(keepAliveInterval, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.timer != nil && k.band.KeepAlive() == nil && k.out.send() == nil {
			k.timer.Reset(keepAliveInterval)
		}
	})
}

func (k *keepAlive) stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.timer != nil {
		k.timer.Stop()
		k.timer = nil
	}
}
