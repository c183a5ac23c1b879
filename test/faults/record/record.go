// Package record holds all that one recorder's clients sent and got back, and what was done to the
// cluster meanwhile. A record is enough to judge a run again without the cluster.
package record

import (
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

// Trunk is the ref that changes land on.
const Trunk = "refs/heads/main"

// Kind is what a client asked for.
type Kind string

// The kinds of operation.
const (
	Push  Kind = "push"  // move Ref from Old to New
	Land  Kind = "land"  // land the commit Old on trunk, where it became New
	Read  Kind = "read"  // a listing or advertisement showed Ref at New
	Fetch Kind = "fetch" // a pack came for Ref at New
	Want  Kind = "want"  // ask for the commit New by its id
	List  Kind = "list"  // a complete listing of the prefix Ref showed Refs
	Log   Kind = "log"   // the log of Ref showed Moves, which end at New
)

// RecoveredPrefix is where the server puts one of two refs that clash after a recovery.
const RecoveredPrefix = "refs/recovered/"

// Outcome is what the client was told.
type Outcome string

// Only a write that is OK or Unknown may ever take effect.
const (
	OK      Outcome = "ok"
	Stale   Outcome = "stale"   // the ref was not at Old
	Refused Outcome = "refused" // the request was at fault: a clash of names, a conflict, a cut pack
	Failed  Outcome = "failed"  // the cluster was at fault, and said that nothing changed
	Unknown Outcome = "unknown"
)

// Op is one attempt. A replayed POST is a second Op. Times count from the start of the record, on a
// monotonic clock.
type Op struct {
	Kind       Kind
	Node       string
	Start, End time.Duration
	Ref        string               `json:",omitzero"`
	Old, New   object.ID            `json:",omitzero"`
	Refs       map[string]object.ID `json:",omitzero"`
	// Moves are a ref's log, oldest first. Cut says that earlier ones were not asked for.
	Moves []Move `json:",omitzero"`
	Cut   bool   `json:",omitzero"`
	// Partial says that the server called a part of the log lost, and gave Moves only when asked for the rest.
	Partial bool `json:",omitzero"`
	// Extras are commits that came in the pack though they were not asked for.
	Extras  []object.ID `json:",omitzero"`
	Outcome Outcome
	Text    string `json:",omitzero"`

	// Waited is the time from when a write was due, its advertisement included.
	Waited time.Duration `json:",omitzero"`
	// Unready says that the node had last answered /readyz with no.
	Unready bool `json:",omitzero"`
	// Tampered says that the client itself stalled, cut or abandoned the request.
	Tampered   bool `json:",omitzero"`
	CreateOnly bool `json:",omitzero"`
	Repeat     bool `json:",omitzero"`
	Stock      bool `json:",omitzero"`
	SSH        bool `json:",omitzero"`
	// Severed marks an operator's deletion of a ref that, by `coppice fsck`, needs what a recovery has undone.
	Severed bool `json:",omitzero"`
	// Final marks the reads that were made after the last write.
	Final bool `json:",omitzero"`
}

// Writes reports whether the operation tried to change a ref.
func (o *Op) Writes() bool { return o.Kind == Push || o.Kind == Land }

// Pushed is the commit that a write sent.
func (o *Op) Pushed() object.ID {
	if o.Kind == Land {
		return o.Old
	}
	return o.New
}

// Answered reports whether the cluster did its job, even if that was to say no.
func (o *Op) Answered() bool { return o.Outcome != Failed && o.Outcome != Unknown }

func (o *Op) String() string {
	return fmt.Sprintf("%.3f-%.3fs %s %s %.8s..%.8s via %s: %s %s",
		o.Start.Seconds(), o.End.Seconds(), o.Kind, o.Ref, o.Old, o.New, o.Node, o.Outcome, o.Text)
}

// Move is an entry of a ref's log.
type Move struct{ Old, New object.ID }

// Commit is a commit that a client made or fetched, or a tag, whose Parent is its target. Change is its
// message, which no other change has. A merge by the merge queue has the Change of what it merged.
type Commit struct {
	ID, Parent object.ID
	Merged     []object.ID `json:",omitzero"` // the other parents
	Change     string
}

// Fault is a span in which something was done to the cluster.
type Fault struct {
	Name       string
	Start, End time.Duration
	// Victims are the nodes that owed no answers meanwhile.
	Victims []string `json:",omitzero"`
	// CutOff says that the victims reached no majority for the whole span.
	CutOff bool `json:",omitzero"`
	// Gentle says that no push to a ready node was allowed to fail.
	Gentle bool `json:",omitzero"`
	// Loss is set if more was destroyed than Coppice promises to survive. Some of the ref log may then be gone.
	Loss *Loss `json:",omitzero"`
}

// Loss bounds what `coppice recover` may undo. It is zero if only packs were lost, so that no ref may move.
type Loss struct {
	// The survivors had every update from before Kept. Their shards had no majority from Stuck on. The operator
	// gave the command at Accepted, and by Served every shard had answered again.
	Kept, Stuck, Accepted, Served time.Duration
}

// Spares reports whether an operation began during the fault, at a node that was not its victim.
func (f *Fault) Spares(op *Op) bool {
	return f.Start <= op.Start && op.Start < f.End && !slices.Contains(f.Victims, op.Node)
}

// Violation is a broken promise. Rule names it, as docs/fault-rules.md does.
type Violation struct {
	Rule, Text string
}

// Record is a whole run.
type Record struct {
	Began      time.Time
	Ops        []*Op
	Commits    []*Commit
	Faults     []*Fault
	Violations []*Violation // those that were plain on the spot
}
