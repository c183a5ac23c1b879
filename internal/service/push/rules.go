package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/budget"
)

// maxLogOnlyWorkBytes is what the rules that only log may spend on all the refs of a push, besides its own budget.
const maxLogOnlyWorkBytes = 1 << 30

// judging is what the judgements of one push share.
type judging struct {
	clean rules.CleanBlobs
	shown shownPack
	// logUntil is the work at which the rules that only log must stop, once beganLogging is done.
	logUntil     int64
	beganLogging sync.Once
}

// allowLogging returns logUntil.
func (p *push) allowLogging(ctx context.Context) int64 {
	p.beganLogging.Do(func() {
		p.logUntil = budget.Worked(ctx) + maxLogOnlyWorkBytes
		if p.forwarded == nil { // A leader hands long work back.
			budget.Allow(ctx, maxLogOnlyWorkBytes)
		}
	})
	return p.logUntil
}

// A move is a part of an update that is judged by itself. A push has one, and the merge queue's has one for each change.
type move struct {
	// ref is the one whose rules apply.
	ref      string
	from, to object.ID
	// toMerge says that the queue is to merge the new commit into the ref, so its tree does not replace the ref's.
	toMerge bool
	// isMerged says that the queue has done so, and made the new commit.
	isMerged     bool
	pusher, user string
	rules        rules.Set
}

// moves returns an update as a repository's rules see it, or nil if none of them binds it.
func (p *push) moves(repo *cluster.Repo, u *update, from object.ID) []move {
	isUpkeep := p.renames() || from == u.New
	if len(repo.ContentRules) == 0 || isUpkeep {
		return nil
	}
	if p.Landed != nil || p.ByQueue {
		return p.merges(repo)
	}
	bound := rules.Binding(repo, u.Ref, p.Pusher)
	if len(bound) == 0 {
		return nil
	}
	return []move{{ref: u.Ref, from: from, to: u.New, toMerge: p.extracting, pusher: p.Pusher, user: p.User, rules: bound}}
}

// rulesOn returns all the rules that bind some part of an update.
func (p *push) rulesOn(repo *cluster.Repo, u *update) (all rules.Set) {
	from := u.Old
	if u.current != nil {
		from = u.current.Tip
	}
	for _, m := range p.moves(repo, u, from) {
		all = append(all, m.rules...)
	}
	return all
}

// asksService reports whether an update needs the operator's service. It is then not forwarded, so that the service is asked once.
func (p *push) asksService(u *update) bool { return len(p.rulesOn(p.Repo, u).Of(rules.Service)) > 0 }

// judge applies the rules on content, and returns what is left to do once the update is known to be sound: to ask the
// operator's service. It must come before the graph is planned.
func (g *graph) judge(ctx context.Context, u *update) (ask func() error, _ error) {
	p, repo := g.push, cmp.Or(u.rules, g.push.Repo)
	moves := p.moves(repo, u, u.current.Tip)
	if len(moves) == 0 {
		return func() error { return nil }, nil
	}
	// A recent record of trunk will do to accept an update. Only the truth about trunk and the ref may refuse it.
	trunk := cmp.Or(p.comingTrunk, p.Repo.Trunk)
	enforced := p.rulesOn(repo, u).Enforced()
	h := &history{graph: g, readsTrunk: moves[0].ref != trunk && p.Repo.TrunkExcuses(moves[0].ref, enforced), onlyLogs: len(enforced) == 0}
	found, err := h.judge(ctx, moves)
	if err == nil && len(found) > 0 {
		if h, found, err = h.confirm(ctx, u, trunk, moves, found); err != nil && !refuses(found) {
			err = nil
		}
	}
	if err == nil {
		err = p.report(u, moves, found)
	}
	return func() error { return p.ask(ctx, u, h, moves[0]) }, err
}

func refuses(found []rules.Violation) bool {
	return slices.ContainsFunc(found, func(v rules.Violation) bool { return !v.LogOnly })
}

// judge applies first the rules that may refuse, and then those that only log, whose failures fail nothing.
func (h *history) judge(ctx context.Context, moves []move) ([]rules.Violation, error) {
	var logged []rules.Violation
	for _, m := range moves {
		local := m.rules.Of(rules.Size, rules.Secrets, rules.Paths, rules.Messages, rules.Signatures)
		enforced, logOnly := local.Enforced(), local.LogOnly()
		var found []rules.Violation
		if h.onlyLogs {
			h.workUntil = h.push.allowLogging(ctx)
		}
		err := h.walk(ctx, m)
		if err == nil && len(enforced) > 0 {
			found, err = enforced.Judge(ctx, h.update)
		}
		if binding := m.rules.Enforced(); len(binding) > 0 || len(moves) > 1 {
			if errors.Is(err, errLongHistory) && len(binding) > 0 {
				found, err = []rules.Violation{binding.Unjudged(err)}, nil
			}
			if len(found) > 0 || err != nil {
				return m.blame(found), err
			}
		}
		if err == nil && len(logOnly) > 0 {
			h.workUntil = h.push.allowLogging(ctx)
			found, err = logOnly.Judge(ctx, h.update)
			h.workUntil = 0
		}
		if errors.Is(err, errLongHistory) || errors.Is(err, errLongJudgement) {
			found = append(found, m.rules.LogOnly().Unjudged(fmt.Errorf("the update was not judged to its end: %w", err)))
		}
		logged = append(logged, m.blame(found)...)
	}
	return logged, nil
}

func (m move) blame(found []rules.Violation) []rules.Violation {
	for i := range found {
		found[i].Time, found[i].Ref, found[i].Credential, found[i].User = clock.Now().UTC(), m.ref, m.pusher, m.user
	}
	return found
}

// confirm reads the ref and trunk, and judges again if trunk has moved. If it fails, it returns what it was given.
func (h *history) confirm(
	ctx context.Context, u *update, trunk string, moves []move, found []rules.Violation,
) (*history, []rules.Violation, error) {
	p, refs := h.push, []string{u.Ref}
	if h.readsTrunk {
		refs = append(refs, trunk)
	}
	records, errs := p.store.RefDB.ReadAll(ctx, p.Repo.ID, refs)
	if err := errors.Join(errs...); err != nil {
		return h, found, err
	}
	if records[0].Tip != u.current.Tip && !p.extracting {
		return h, found, refdb.ErrMoved
	}
	if !h.readsTrunk || !records[1].Exists() {
		return h, found, nil
	}
	s, err := p.openStored(ctx, p.newReader(), u.current.Line)
	if err == nil {
		err = s.add(ctx, records[1].Line)
	}
	if err != nil {
		return h, found, err
	}
	again := &history{graph: newGraph(s), readsTrunk: true, onlyLogs: h.onlyLogs, trunkRecord: records[1]}
	defer again.reset(ctx)
	confirmed, err := again.judge(ctx, moves)
	if err != nil {
		return h, found, err
	}
	return again, confirmed, nil
}

// report logs what was found, and returns the refusal if there is one. A leader leaves that to the gateway, which will
// find it too. So does a batch of the queue, whose changes are then tried one by one.
func (p *push) report(u *update, moves []move, found []rules.Violation) error {
	isRepeated := refuses(found) && (p.forwarded != nil || len(moves) > 1)
	for _, v := range found {
		if !isRepeated && !slices.Contains(u.logged, v.Rule) {
			u.logged = append(u.logged, v.Rule)
			p.pusher.config.Violations.Add(p.Repo, v)
		}
	}
	for _, v := range found {
		if !v.LogOnly && v.Undecided {
			return &Refusal{Busy, v.Message}
		} else if !v.LogOnly {
			return &Refusal{Rule, v.Message}
		}
	}
	return nil
}

// ask puts an update to the operator's services, once for each tip that it is to replace.
func (p *push) ask(ctx context.Context, u *update, h *history, m move) error {
	services := m.rules.Of(rules.Service)
	question := string(services.Passed()) + " " + m.from.String()
	if len(services) == 0 || u.asked == question || h.update == nil {
		return nil
	}
	if p.AwaitService != nil {
		if err := p.AwaitService(ctx); err != nil {
			return err
		}
	}
	found, err := services.Ask(ctx, p.store.Keys(), rules.Question{
		Repository: p.Repo.Name, Ref: m.ref, Queue: m.toMerge, Before: m.from, After: m.to, Credential: m.pusher, User: m.user,
		Pack: p.packToShow(),
	}, h.update)
	if err != nil && len(services.Enforced()) > 0 {
		return err
	}
	u.asked = question
	return p.report(u, []move{m}, m.blame(found))
}

// maxShownPackBytes bounds the pack that a service is sent (I7).
const maxShownPackBytes = 1 << 20

// shownPack keeps an Upload for the operator's services, unless it is too large.
type shownPack struct {
	data    []byte
	isLarge bool
}

func (s *shownPack) Write(p []byte) (int, error) {
	if s.isLarge = s.isLarge || len(s.data)+len(p) > maxShownPackBytes; s.isLarge {
		s.data = nil
	} else {
		s.data = append(s.data, p...)
	}
	return len(p), nil
}

// keepToShow returns a reader of the Upload. Only a repository that has a service pays for a copy.
func (p *push) keepToShow(ctx context.Context) (io.Reader, error) {
	if !slices.ContainsFunc(p.Repo.ContentRules, func(r cluster.ContentRule) bool { return r.Asks() }) {
		return p.Upload, nil
	}
	return io.TeeReader(p.Upload, &p.shown), budget.Count(ctx, maxShownPackBytes)
}

func (p *push) packToShow() []byte {
	if p.Pack != nil {
		return p.Pack
	}
	return p.shown.data
}

// judgeDeletion asks the operator's services. No other rule has anything to look at.
func (p *push) judgeDeletion(ctx context.Context, u *update) error {
	moves := p.moves(cmp.Or(u.rules, p.Repo), u, u.current.Tip)
	if len(moves) == 0 {
		return nil
	}
	return p.ask(ctx, u, &history{update: &rules.Update{}}, moves[0])
}

// rejudge ends an attempt if a rule that it was not judged by now binds the update, or if it may have taken history that has since
// been purged. The next attempt goes by the newer settings.
func (p *push) rejudge(now *cluster.Repo, u *update) error {
	then := cmp.Or(u.rules, p.Repo)
	if now.Purges <= then.Purges && len(p.rulesOn(now, u).Unmet(p.rulesOn(then, u).Passed())) == 0 {
		return nil
	}
	u.rules = now
	return refdb.ErrOutdated
}

// JudgeUpload refuses a file that a rule keeps out of Git LFS.
func (s *Pusher) JudgeUpload(repo *cluster.Repo, pusher, user string, file lfs.Pointer) error {
	m := move{pusher: pusher, user: user}
	p := s.begin(Request{Repo: repo})
	return p.report(&update{}, []move{m}, m.blame(rules.JudgeUpload(repo, pusher, file.OID, file.Size)))
}
