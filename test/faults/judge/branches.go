package judge

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

const (
	// familyDepth is how many parts of their names the refs of one family share.
	familyDepth   = 5
	maxFamilyRefs = 4
	// searchTimeout bounds the search for one family's order. Running out of it counts as a violation.
	searchTimeout = time.Minute
)

// family is the history of refs whose names may clash, which is judged as that of one object.
type family struct {
	refs []string
	ops  []*record.Op
}

func familyOf(ref string) string {
	parts := strings.SplitN(ref, "/", familyDepth+1)
	return strings.Join(parts[:min(len(parts), familyDepth)], "/")
}

// checkBranches proves each family linearizable. With the final listing in its history, that also
// proves every acknowledged push saved.
func (j *judge) checkBranches(families map[string]*family) {
	var searches errgroup.Group
	var mu sync.Mutex
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for name, f := range families {
		searches.Go(func() error {
			if text := j.search(f); text != "" {
				mu.Lock()
				defer mu.Unlock()
				j.report("linearizable", "%s: %s", name, text)
			}
			return nil
		})
	}
	_ = searches.Wait() // none of them fails
}

// families sorts operations by family. A listing becomes one read of each ref under its prefix, present
// or not, since it may mix moments (promise 4).
func (j *judge) families() map[string]*family {
	families := map[string]*family{}
	join := func(ref string) *family {
		name := familyOf(ref)
		if families[name] == nil {
			families[name] = &family{}
		}
		f := families[name]
		if !slices.Contains(f.refs, ref) {
			f.refs = append(f.refs, ref)
		}
		return f
	}
	refs := map[string]bool{}
	for _, op := range j.Ops {
		if isRecovered(op.Ref) {
			continue // checkRecovered answers for these
		}
		for ref := range op.Refs {
			refs[ref] = true
		}
		telling := op.Outcome == record.OK || op.Kind == record.Push && (mayApply(op) || op.Outcome == record.Stale)
		if telling && op.Kind != record.List && op.Kind != record.Want && op.Ref != record.Trunk {
			f := join(op.Ref)
			f.ops, refs[op.Ref] = append(f.ops, op), true
		}
	}
	for _, l := range j.losses {
		for _, op := range l.steps() {
			f := join(op.Ref)
			f.ops = append(f.ops, op)
		}
	}
	sorted := slices.Sorted(maps.Keys(refs))
	for _, op := range j.Ops {
		if op.Kind != record.List || op.Outcome != record.OK {
			continue
		}
		for i, _ := slices.BinarySearch(sorted, op.Ref); i < len(sorted) && strings.HasPrefix(sorted[i], op.Ref); i++ {
			read := *op
			read.Ref, read.New = sorted[i], op.Refs[sorted[i]]
			f := join(read.Ref)
			f.ops = append(f.ops, &read)
		}
	}
	for _, f := range families {
		for _, l := range j.losses {
			f.ops = append(f.ops, l.settingsAside(f)...)
		}
	}
	return families
}

// search looks for an order that explains a family's history, and says what is wrong if it finds none.
func (j *judge) search(f *family) string {
	if len(f.refs) > maxFamilyRefs {
		return "refs exist that no one pushed: " + strings.Join(f.refs, " ")
	}
	// Any unknown push may have had no effect, so an order that leaves some out explains the history too.
	model, history := j.model(f.withoutUnseen())
	if porcupine.CheckOperationsTimeout(model, history, searchTimeout) == porcupine.Ok {
		return ""
	}
	model, history = j.model(f)
	switch porcupine.CheckOperationsTimeout(model, history, searchTimeout) {
	case porcupine.Ok:
		return ""
	case porcupine.Unknown:
		return "no order was found in " + searchTimeout.String()
	}
	_, info := porcupine.CheckOperationsVerbose(model, history, searchTimeout)
	return explain(f, info)
}

// withoutUnseen leaves out the unknown pushes of commits that no one saw afterwards. They are most of
// the dead ends in a search, and are hardly ever needed.
func (f *family) withoutUnseen() *family {
	seen := map[object.ID]bool{}
	for _, op := range f.ops {
		if op.Outcome == record.OK {
			seen[op.Old], seen[op.New] = true, true
		}
	}
	return &family{f.refs, slices.DeleteFunc(slices.Clone(f.ops), func(op *record.Op) bool {
		return op.Outcome == record.Unknown && !seen[op.New]
	})}
}

// explain shows the end of the longest order that works, and the operations that cannot follow it.
func explain(f *family, info porcupine.LinearizationInfo) string {
	const shownOps = 6
	var longest []*record.Op
	if orders := info.PartialLinearizationsOperations()[0]; len(orders) > 0 {
		for _, op := range slices.MaxFunc(orders, func(a, b []porcupine.Operation) int { return len(a) - len(b) }) {
			longest = append(longest, f.ops[op.Input.(int)])
		}
	}
	rest := slices.DeleteFunc(slices.Clone(f.ops), func(op *record.Op) bool {
		return op.Outcome == record.Unknown || slices.Contains(longest, op)
	})
	slices.SortFunc(rest, func(a, b *record.Op) int { return cmp.Compare(a.End, b.End) })
	var text strings.Builder
	text.WriteString("no order explains the history")
	for _, op := range longest[max(0, len(longest)-shownOps):] {
		text.WriteString("\n  after " + op.String())
	}
	for _, op := range rest[:min(len(rest), shownOps/2)] {
		text.WriteString("\n  stuck " + op.String())
	}
	return text.String()
}
