package advertise

import (
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/index"
)

// tentativeSuffix ends the name of a tentative member. No ref's name has it.
const tentativeSuffix = "?"

// tentative is a ref that a fetch adds to a view before it knows that the ref exists. If it does not, the fetch
// withdraws it, so that absent names cannot fill the view. It is a member apart from the ref's own, because the
// caller may be creating that ref at the same moment, and the withdrawal must not undo what the push wrote.
type tentative struct {
	views *Views
	// view is nil if nothing was added.
	view      *view
	member    index.Entry
	awaitSave func()
}

// refOf returns the ref that a member stands for.
func refOf(member index.Entry) string { return strings.TrimSuffix(member.Member, tentativeSuffix) }

// addTentative starts to add a ref, if one is given, to the caller's view.
func (v *Views) addTentative(c Caller, ref string) tentative {
	t := tentative{views: v, awaitSave: func() {}}
	if ref != "" && ref != c.Repo.Trunk {
		t.view = v.viewOf(c)
	}
	if t.view != nil {
		t.member = index.Entry{Key: t.view.key, Member: ref + tentativeSuffix, Stamp: clock.Now(), TTL: viewTTL}
		t.awaitSave = v.change(t.view, []index.Entry{t.member}, index.One).saveBeside()
	}
	return t
}

// withdraw takes the member out again, once its addition has been saved.
func (t tentative) withdraw() {
	w := t.view
	if w == nil {
		return
	}
	t.awaitSave()
	removal := w.removal(t.member)
	w.mu.Lock()
	w.members = slices.DeleteFunc(slices.Clone(w.members), func(e index.Entry) bool {
		return e.Member == removal.Member && e.Stamp.Before(removal.Stamp)
	})
	deferred := w.flushing
	if deferred {
		w.pending = append(w.pending, removal)
	}
	w.mu.Unlock()
	if !deferred {
		t.views.save(w, []index.Entry{removal})
	}
}
