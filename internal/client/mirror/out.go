package mirror

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

func (r *round) pushOut(ctx context.Context, updates []protocol.Update) error {
	updates, err := r.copyLFS(ctx, outward, updates, append(r.settledOn(r.there), r.there[r.target.Trunk]))
	if err != nil {
		return err
	}
	if r.isEmptyThere { // Once it has some of the refs, it would seem to have deleted the rest.
		if err := r.forget(ctx, updates); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(updates, maxPushedRefs) {
		if err := r.pushOnce(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// forget removes the agreements on the refs of some updates.
func (r *round) forget(ctx context.Context, updates []protocol.Update) error {
	var removals []api.Update
	for _, u := range updates {
		if !r.agreed[u.Ref].ID.IsZero() {
			removals = append(removals, api.Update{Ref: u.Ref})
		}
	}
	err := r.agree(ctx, removals)
	for _, u := range removals {
		delete(r.agreed, u.Ref)
	}
	return err
}

// pushOnce keeps the agreements in doubt until it knows the outcome. After a crash, a ref that the other server had put back would
// otherwise be forced or deleted a second time.
func (r *round) pushOnce(ctx context.Context, updates []protocol.Update) error {
	var sure []api.Update
	for _, u := range updates {
		if agreed := r.agreed[u.Ref]; !agreed.ID.IsZero() && !agreed.InDoubt {
			sure = append(sure, api.Update{Ref: u.Ref, New: agreed.ID})
		}
	}
	if len(sure) > 0 { // A server that takes no pushes at all should leave nothing in doubt.
		if _, err := r.remote.push(ctx, r.cache.Source, updates, "--dry-run"); err != nil {
			return err
		}
	}
	taken, err := r.swapAgreements(ctx, sure, true)
	if err != nil {
		return err
	}
	for _, ref := range taken {
		r.report.Held = append(r.report.Held, Held{ref, "another mirror is sending it, or this token may not change it"})
	}
	updates = slices.DeleteFunc(slices.Clone(updates), func(u protocol.Update) bool { return slices.Contains(taken, u.Ref) })
	if len(updates) == 0 {
		return nil
	}
	rejected, err := r.remote.push(ctx, r.cache.Source, updates)
	if err != nil {
		return err
	}
	if err := r.checkDiverted(ctx, updates, rejected); err != nil {
		return err
	}
	made := r.note(nil, updates, rejected)
	r.report.Out = append(r.report.Out, made...)
	unchanged := slices.DeleteFunc(sure, func(u api.Update) bool {
		return slices.Contains([]string{"", unreported, diverted}, rejected[u.Ref])
	})
	return r.agree(ctx, slices.Concat(made, unchanged))
}

// A mirror notes here what it is sending. Without that, it would later undo the other server's changes of the ref, or its own.
const outsideGrant = "--push needs a token that may change it here"

func (m *Mirror) mayChange(ref string) bool {
	return len(m.grant) == 0 || slices.ContainsFunc(m.grant, func(p cluster.Pattern) bool { return p.Match(ref) })
}

const diverted = "your Git's pushInsteadOf sent it elsewhere, and the other server does not show it"

// checkDiverted takes no other address's word for a push. That may be the same server over SSH, or another one altogether.
func (r *round) checkDiverted(ctx context.Context, updates []protocol.Update, rejected importer.Rejections) error {
	urls, err := r.cache.Git(ctx, importer.Settings("remote.there.url", r.remote.url), "", "remote", "--verbose")
	isBothWays := func(line string) bool {
		url, isPush := strings.CutSuffix(line, " (push)")
		return isPush && strings.HasPrefix(url, "there\t") && slices.Contains(urls, url+" (fetch)")
	}
	if err != nil || slices.ContainsFunc(urls, isBothWays) {
		return err
	}
	there, _, err := r.remote.list(ctx, r.cache)
	for _, u := range updates {
		if rejected[u.Ref] == "" && there[u.Ref] != u.New {
			rejected[u.Ref] = diverted
		}
	}
	return err
}
