package advertise

import (
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/index"
)

// guessSuffix ends the member for a guess. No ref's name has it.
const guessSuffix = "?"

// guess is a ref that a fetch adds to a view before it knows that there is one. If there is not, the fetch withdraws
// it, so that absent names cannot fill the view. It is a member apart from the ref's own, because the caller may be
// creating that ref at the same moment, and the withdrawal must not undo what the push wrote.
type guess struct {
	views *Views
	// view is nil if nothing was guessed.
	view      *view
	member    index.Entry
	awaitSave func()
}

// refOf returns the ref that a member stands for.
func refOf(member index.Entry) string { return strings.TrimSuffix(member.Member, guessSuffix) }

// guess starts to add a ref, if one is given, to the caller's view.
func (v *Views) guess(c Caller, ref string) guess {
	g := guess{views: v, awaitSave: func() {}}
	if ref != "" && ref != c.Repo.Trunk {
		g.view = v.viewOf(c)
	}
	if g.view != nil {
		g.member = index.Entry{Key: g.view.key, Member: ref + guessSuffix, Stamp: clock.Now(), TTL: viewTTL}
		g.awaitSave = v.change(g.view, []index.Entry{g.member}, index.One).saveBeside()
	}
	return g
}

func (g guess) withdraw() {
	w := g.view
	if w == nil {
		return
	}
	g.awaitSave()
	removal := w.removal(g.member)
	w.mu.Lock()
	w.members = slices.DeleteFunc(slices.Clone(w.members), func(h index.Entry) bool {
		return h.Member == removal.Member && h.Stamp.Before(removal.Stamp)
	})
	deferred := w.flushing
	if deferred {
		w.pending = append(w.pending, removal)
	}
	w.mu.Unlock()
	if !deferred {
		g.views.save(w, []index.Entry{removal})
	}
}
