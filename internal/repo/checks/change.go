package checks

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Stage is how far a change has come.
type Stage string

// The stages. A change that is given none is forgotten.
const (
	// Arriving changes have not been acknowledged. Their records only keep their new refs from being taken for litter.
	Arriving Stage = "arriving"
	Waiting  Stage = "waiting"
	Landed   Stage = "landed"
	Dropped  Stage = "dropped"
	// Unknown is never stored. It is what a caller is told of a dropped change that has a MayBeIn.
	Unknown Stage = "unknown"
)

// Reason is why a change was dropped.
type Reason string

// The reasons.
const (
	// Failed changes did not pass a check when they were tested alone.
	Failed Reason = "failed"
	// FailedTogether changes passed alone, and then failed with what had landed since.
	FailedTogether Reason = "failed_together"
	// Rejected changes were denied an approval.
	Rejected  Reason = "rejected"
	TimedOut  Reason = "timed_out"
	Withdrawn Reason = "withdrawn"
	// Replaced changes have a commit of which a new version has been pushed.
	Replaced Reason = "replaced"
	Conflict Reason = "conflict"
	// Refused is for whatever else would refuse a push, such as a credential that has been revoked.
	Refused Reason = "refused"
)

// Change is a push to the queue of a branch that requires checks. The branch and the pushed Commit identify it.
type Change struct {
	Branch string    `json:"branch"`
	Commit object.ID `json:"commit"`
	Tree   object.ID `json:"tree"`
	// Ref keeps Commit while the change waits.
	Ref     string `json:"ref"`
	Subject string `json:"subject"`
	// Commits are those that the branch lacked, parents first. No other may land as part of this change.
	Commits []object.ID `json:"commits,omitempty"`
	// Name is what its pusher gave as -o change, if anything. Versions has that and the names of the Commits, until it is saved as ended.
	Name     string   `json:"name,omitempty"`
	Versions Versions `json:"versions,omitempty"`
	// Parts has, by NameKey, those of the Commits that first came beneath the tip of a change of another name, the latest first.
	Parts map[string][]object.ID `json:"parts,omitempty"`
	// Named says that its commits have been read for their names. An earlier release drops that, Parts and Pushers when it saves a change.
	Named   bool    `json:"named,omitempty"`
	Pushers Pushers `json:"pushers,omitempty"`
	// After is the line of the last Discard that the head had when the change came.
	After line.ID `json:"after,omitzero"`
	// Bytes is the size of what its commits add.
	Bytes int `json:"bytes"`
	// Style is a mergequeue.Style. Onto, unless it is zero, is the only tip on which the change may land.
	Style byte      `json:"style,omitempty"`
	Onto  object.ID `json:"onto,omitzero"`
	// Options is as in a refdb.Record.
	Options string `json:"options,omitempty"`

	// Pusher is the name of the Credential, and User is the name that came with it.
	Pusher     string     `json:"pusher"`
	User       string     `json:"user"`
	Credential auth.Issue `json:"credential"`
	Queued     time.Time  `json:"queued"`
	// RestoredFrom is the repository's, as it was then.
	RestoredFrom string `json:"restored_from,omitempty"`
	// Cluster, if it is known, is the id of the one that vouched for the Credential.
	Cluster string `json:"cluster,omitempty"`
	// Seconders take the change over in turn, if its Credential may no longer land it.
	Seconders []Seconder `json:"seconders,omitempty"`
	// Held, if set, says why the Credential cannot vouch for the change. It waits until someone pushes it again.
	Held string `json:"held,omitempty"`
	// Passed is a rules.Passed: the rules on content that its commits have passed.
	Passed string `json:"passed,omitempty"`

	Stage Stage `json:"stage"`
	// Candidate is the latest that was made for the change, or nil if it needs one. The change is number Place in that,
	// counted from zero, and Became its own last commit there.
	Candidate *Candidate `json:"candidate,omitempty"`
	Place     int        `json:"place,omitempty"`
	Became    object.ID  `json:"became,omitzero"`
	// InReview says that it had passed alone, and lacked an approval, when it was last judged.
	InReview bool `json:"in_review,omitempty"`
	// Run is that of the Candidate.
	Run *Run `json:"run,omitempty"`
	// PassedOn is the tip on which it last passed alone. Strikes counts the batches that have failed with it.
	PassedOn object.ID `json:"passed_on,omitzero"`
	Strikes  int       `json:"strikes,omitempty"`
	// Behind is the ref of a candidate onto which it could not be merged. It waits to see whether that lands.
	Behind string `json:"behind,omitempty"`
	// Undone are the Commits for which the Candidate does not stand, since it is a squash that lacks some of their edits.
	Undone []object.ID `json:"undone,omitempty"`

	// Until release 0.5 a squash stood only for its last commit, and was not Compared with the others. MayBeIn are such squashes
	// that were built on the change and have landed. If it is dropped with any, no one can tell whether it landed. If it did land
	// in one, only its outcome says so, and that is Lasting.
	Compared bool        `json:"compared,omitempty"`
	MayBeIn  []object.ID `json:"may_be_in,omitempty"`
	Lasting  bool        `json:"lasting,omitempty"`

	Ended   time.Time `json:"ended,omitzero"`
	Reason  Reason    `json:"reason,omitempty"`
	Message string    `json:"message,omitempty"`
	// ReplacedBy is the Commit of the change that has Replaced it.
	ReplacedBy object.ID `json:"replaced_by,omitzero"`

	// version is that of its record in the queue, and batched says that this has it in a batch.
	version refstore.Version
	batched bool
	// beneath are the Commits that it had before its last, if it has just landed. brought are those that surely landed with it.
	beneath, brought []object.ID
}

// Candidate is a commit that the branch may move to from Base, once it has passed. It has so many Changes.
type Candidate struct {
	Ref     string    `json:"ref"`
	Commit  object.ID `json:"commit"`
	Base    object.ID `json:"base"`
	Changes int       `json:"changes"`
	// Batch says that each of those has passed alone. Any other candidate tests one change alone.
	Batch bool      `json:"batch,omitempty"`
	Made  time.Time `json:"made"`
}

// InBatch reports whether the change's latest candidate is a batch.
func (c *Change) InBatch() bool { return c.Candidate != nil && c.Candidate.Batch }

// Alone reports whether the change has a candidate that tests it alone.
func (c *Change) Alone() bool { return c.Candidate != nil && !c.Candidate.Batch }

// LackedBy returns a tip of the branch that is known to lack a change which has not landed.
func (c *Change) LackedBy() object.ID {
	if c.Alone() {
		return c.Candidate.Base
	}
	return c.PassedOn
}

// Beneath returns the commits before the last of a change that has just landed.
func (c *Change) Beneath() []object.ID { return c.beneath }

// Brought reports whether the change's own candidate has just landed one of those.
func (c *Change) Brought(commit object.ID) bool { return slices.Contains(c.brought, commit) }

// Land ends a change that is on the branch, as of some commit.
func (c *Change) Land(as object.ID) {
	c.beneath, c.Reason, c.Message = c.Commits[:max(len(c.Commits), 1)-1], "", ""
	c.end(Landed, as)
	c.MayBeIn, c.ReplacedBy = nil, object.ID{}
}

// Drop ends a change that has not landed.
func (c *Change) Drop(reason Reason, format string, args ...any) {
	c.end(Dropped, object.ID{})
	c.Reason, c.Message = reason, fmt.Sprintf("%.2000s", fmt.Sprintf(format, args...))
}

func (c *Change) end(stage Stage, became object.ID) {
	c.Stage, c.Became, c.Ended = stage, became, clock.Now().UTC()
	c.Pushers = Pushers{c.Commit: union(c.tipPushers())}
	c.Commits, c.Undone, c.Seconders, c.Parts = nil, nil, nil, nil
}

func decodeChange(r *refdb.Record) (*Change, error) {
	c := &Change{}
	err := decode(r, c)
	if r.Key.Kind == refstore.KindQueued {
		c.version, c.batched = r.Version, c.InBatch()
	}
	return c, err
}

// Reports are the statuses that count for a change: the Tests of its candidate, and the Approvals of its commits.
type Reports struct{ Tests, Approvals Answer }

// Err says why some could not be read.
func (r Reports) Err() error { return cmp.Or(r.Tests.Err(), r.Approvals.Err()) }

// Reports returns those of each of some changes. A change's other commits are asked about only once its tip is approved,
// so a long change that no one has looked at costs no more than a short one.
func (q *Queue) Reports(ctx context.Context, rule cluster.Rule, changes []*Change) []Reports {
	tests, approvals := rule.Tests(), rule.Approvals()
	questions := make([]Question, 2*len(changes))
	for i, c := range changes {
		if c.Stage != Waiting {
			continue
		}
		if c.Candidate != nil {
			questions[2*i] = Question{Commits: []object.ID{c.Candidate.Commit}, Checks: tests}
		}
		questions[2*i+1] = Question{[]object.ID{c.Commit}, approvals, Pushers{c.Commit: c.tipPushers()}}
	}
	answers := Ask(ctx, q.DB, q.Repo, questions...)
	reports, questions := make([]Reports, len(changes)), make([]Question, len(changes))
	for i, c := range changes {
		reports[i] = Reports{answers[2*i], answers[2*i+1]}
		if len(c.Commits) > 1 && reports[i].Approvals.Verdict().State == Success {
			questions[i] = Question{c.Commits[:len(c.Commits)-1], approvals, c.pushersOf()}
		}
	}
	for i, more := range Ask(ctx, q.DB, q.Repo, questions...) {
		reports[i].Approvals = append(reports[i].Approvals, more...)
	}
	return reports
}
