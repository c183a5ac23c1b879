package checks

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// A commit keeps its latest statusesKept statuses of each name. Once it has maxNames names, it takes only those that
// some rule requires (I7).
const statusesKept, maxNames = 16, 100

// interruptWithin bounds the time in which a report tells the queues that it has taken a pass back.
const interruptWithin = 30 * time.Second

// ErrTooManyNames refuses a status of one more name.
var ErrTooManyNames = fmt.Errorf("this commit has statuses of %d contexts, and can have no more", maxNames)

// State is what a status says, in GitHub's words.
type State string

// The states.
const (
	Pending State = "pending"
	Success State = "success"
	Failure State = "failure"
	Error   State = "error"
)

// Failed is true of both ways to fail.
func (s State) Failed() bool { return s == Failure || s == Error }

// Status is one report of one check of one commit.
type Status struct {
	ID          int64     `json:"id"`
	Commit      object.ID `json:"commit"`
	Name        string    `json:"name"`
	State       State     `json:"state"`
	Description string    `json:"description,omitempty"`
	URL         string    `json:"url,omitempty"`
	Time        time.Time `json:"time"`
	// Reporter is the name of the credential that sent it, and Admin says that this was an administrator's.
	Reporter string `json:"reporter"`
	Admin    bool   `json:"admin,omitempty"`
	// Subject is who an issuer said that its holder was. ByClaim are the reporters, of those that rules named, whose claim they had.
	Subject string            `json:"subject,omitempty"`
	ByClaim []cluster.Pattern `json:"by_claim,omitempty"`

	// The rest is for a Pending status in an Answer. reopened is when the check began again, if it had ended before.
	// unread is why its record could not be read.
	reopened time.Time
	unread   error
}

// From returns a status as that of a caller.
func (s Status) From(repo *cluster.Repo, who auth.Identity) Status {
	s.Reporter, s.Admin, s.Subject, s.ByClaim = who.Name, who.Access == auth.Admin, who.Subject, nil
	for _, check := range required(repo, s.Name) {
		for _, p := range check.Reporters {
			if who.MatchesByClaim(p) && !slices.Contains(s.ByClaim, p) {
				s.ByClaim = append(s.ByClaim, p)
			}
		}
	}
	return s
}

// By names who reported a status: a credential, and after a colon any subject.
func (s Status) By() string { return strings.TrimSuffix(s.Reporter+":"+s.Subject, ":") }

// CountsFor reports whether a check trusts the status's reporter.
func (s Status) CountsFor(check cluster.Check) bool {
	return s.Admin || check.Trusts(s.Reporter, s.ByClaim)
}

// StoredBytes is about what a status adds to its shard. That is up to six times its text, which is stored as JSON.
func (s Status) StoredBytes() int64 {
	step := put(statusKey(0, s.Commit, s.Name), 0, s)
	return int64(len(step.Key.Name) + len(step.Put))
}

// statusKey names the record of a commit's statuses of one name, the latest first. All of a commit's share a slot.
func statusKey(repo cluster.RepoID, commit object.ID, name string) refstore.Key {
	return refstore.Key{Kind: refstore.KindStatus, Repo: repo, Name: commit.String() + "\x00" + cluster.CheckKey(name)}
}

func decodeStatuses(r *refdb.Record) (statuses []Status, _ error) {
	err := decode(r, &statuses)
	return statuses, err
}

// required returns the checks of a name in all of a repository's rules.
func required(repo *cluster.Repo, name string) (found []cluster.Check) {
	for _, rule := range repo.Rules {
		for _, check := range rule.Checks {
			if check.Is(name) {
				found = append(found, check)
			}
		}
	}
	return found
}

// MayReport says why a caller, who may read a repository, may not report a status there.
func MayReport(repo *cluster.Repo, who auth.Identity, name string) error {
	switch checks := required(repo, name); {
	case who.Minted != "":
		return fmt.Errorf("a minted token may report no check, not even %q", name)
	case who.Access == auth.Admin, slices.ContainsFunc(checks, Status{Name: name}.From(repo, who).CountsFor):
	case len(checks) > 0:
		return fmt.Errorf("your credential is named %q, and may not report %q; `coppice policy show %s` says who may", who.Name, name, repo.Name)
	case !who.Allows(repo.ID, auth.Write):
		return fmt.Errorf("no rule requires %q, so it takes a token that may write to report it", name)
	}
	return nil
}

// follows returns the reporter's last word among the earlier statuses of its name, or the zero Status.
func (s Status) follows(earlier []Status) Status {
	if i := slices.IndexFunc(earlier, func(other Status) bool { return other.By() == s.By() }); i >= 0 {
		return earlier[i]
	}
	return Status{}
}

// Followed returns for each of some statuses its reporter's last word so far, or the zero Status.
func Followed(ctx context.Context, db *refdb.DB, repo cluster.RepoID, statuses []Status) (followed []Status, _ error) {
	keys := make([]refstore.Key, len(statuses))
	for i, s := range statuses {
		keys[i] = statusKey(repo, s.Commit, s.Name)
	}
	records, err := db.ReadNotes(ctx, keys...)
	for i, r := range records {
		earlier, err := decodeStatuses(r)
		if err != nil {
			return nil, err
		}
		followed = append(followed, statuses[i].follows(earlier))
	}
	return followed, err
}

// Report stores a status, and returns it with its ID and Time. Once it has succeeded, no queue lands anything by a pass that
// the status takes back.
func Report(ctx context.Context, db *refdb.DB, repo *cluster.Repo, s Status, permit refdb.Permit) (Status, error) {
	return ReportIf(ctx, db, repo, s, permit, func(Status) error { return nil })
}

// ReportIf is Report, but before each try it asks whether the status may follow what is then its reporter's last word.
func ReportIf(ctx context.Context, db *refdb.DB, repo *cluster.Repo, s Status, permit refdb.Permit, mayFollow func(Status) error) (Status, error) {
	s.ID, s.Time = rand.Int64N(1<<53), clock.Now().UTC() // JavaScript can hold no larger integer.
	var retracts bool
	err := Retry(ctx, func() error {
		records, err := db.ReadNotes(ctx, statusKey(repo.ID, s.Commit, s.Name))
		if err != nil {
			return err
		}
		earlier, err := decodeStatuses(records[0])
		if err != nil || slices.ContainsFunc(earlier, func(other Status) bool { return other.ID == s.ID }) {
			return err
		}
		if len(earlier) == 0 && len(required(repo, s.Name)) == 0 {
			if names, err := Statuses(ctx, db, repo.ID, s.Commit); err != nil || len(names) >= maxNames {
				return cmp.Or(err, ErrTooManyNames)
			}
		}
		if err := mayFollow(s.follows(earlier)); err != nil {
			return err
		}
		retracts = s.State != Success && mayHavePassed(earlier)
		all := trim(append([]Status{s}, earlier...))
		_, err = db.SwapNotesFor(ctx, s.Reporter, permit, put(records[0].Key, records[0].Version, all))
		return err
	})
	if err != nil || !retracts {
		return s, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), interruptWithin) // The status shows, even if its client has left.
	defer cancel()
	if err := interruptAll(ctx, db, repo, s.Name); err != nil {
		return s, fmt.Errorf("%w: the status is stored, but a queue may not have heard of it: %s", refstore.ErrUnknown, err.Error())
	}
	return s, nil
}

// trim keeps the latest statuses, and as many again of the vetoes, so that no number of passes erases one.
func trim(all []Status) []Status {
	kept := slices.Clone(all[:min(len(all), statusesKept)])
	for _, i := range vetoes(all) {
		if i >= statusesKept && len(kept) < 2*statusesKept {
			kept = append(kept, all[i])
		}
	}
	return kept
}

// mayHavePassed looks past the latest of a commit's statuses, whose report may have failed before it reached the queues.
func mayHavePassed(kept []Status) bool {
	return len(kept) >= statusesKept || slices.ContainsFunc(kept, func(s Status) bool { return s.State == Success })
}

// Statuses returns a commit's statuses of each name, the latest first.
func Statuses(ctx context.Context, db *refdb.DB, repo cluster.RepoID, commit object.ID) ([][]Status, error) {
	return list(ctx, db, refstore.Range{Kind: refstore.KindStatus, Repo: repo, Prefix: statusKey(repo, commit, "").Name}, decodeStatuses)
}

// A Question asks for each of some checks of each of some commits.
type Question struct {
	Commits []object.ID
	Checks  []cluster.Check
	// Pushers has those of each commit, if any check is an approval.
	Pushers map[object.ID][]Pusher
}

// An Answer has the status that counts for each commit and check of a Question. That is the latest from a reporter whom
// the check trusts now, so nothing counts that was planted before the rule was made. If there is none, it is Pending.
// An approval is also subject to approval.go.
type Answer []Status

// Verdict returns the first status that has failed, or else the first that is pending, or else a success.
func (a Answer) Verdict() Status {
	if i := slices.IndexFunc(a, func(s Status) bool { return s.State.Failed() }); i >= 0 {
		return a[i]
	}
	if i := slices.IndexFunc(a, func(s Status) bool { return s.State != Success }); i >= 0 {
		return a[i]
	}
	return Status{State: Success}
}

// Err says why some of the statuses could not be read. Those are Pending.
func (a Answer) Err() (err error) {
	for _, s := range a {
		err = cmp.Or(err, s.unread)
	}
	return err
}

// Ask answers each of some questions.
func Ask(ctx context.Context, db *refdb.DB, repo cluster.RepoID, questions ...Question) []Answer {
	type asked struct {
		question int
		commit   object.ID
		check    cluster.Check
	}
	var all []asked
	var keys []refstore.Key
	for i, q := range questions {
		for _, commit := range q.Commits {
			for _, check := range q.Checks {
				all, keys = append(all, asked{i, commit, check}), append(keys, statusKey(repo, commit, check.Name))
			}
		}
	}
	queuersAt := map[object.ID]int{}
	for _, a := range all {
		if _, isAsked := queuersAt[a.commit]; a.check.ExcludesPusher() && !isAsked {
			queuersAt[a.commit], keys = len(keys), append(keys, queuersKey(repo, a.commit))
		}
	}
	records, errs := db.ReadEachNote(ctx, keys...)
	answers := make([]Answer, len(questions))
	for i, a := range all {
		counts := Status{Commit: a.commit, Name: a.check.Name, State: Pending, unread: errs[i]}
		var statuses []Status
		if counts.unread == nil {
			statuses, counts.unread = decodeStatuses(records[i])
		}
		statuses = slices.DeleteFunc(statuses, func(s Status) bool { return !s.CountsFor(a.check) })
		var queuers []Pusher
		if at := queuersAt[a.commit]; a.check.ExcludesPusher() && counts.unread == nil {
			if counts.unread = errs[at]; counts.unread == nil {
				counts.unread = decode(records[at], &queuers)
			}
		}
		if a.check.Approval {
			statuses = weigh(a.check, slices.Concat(questions[a.question].Pushers[a.commit], queuers), statuses)
		}
		if len(statuses) > 0 && counts.unread == nil {
			counts = statuses[0]
		}
		if ended := slices.IndexFunc(statuses, func(s Status) bool { return s.State != Pending }); ended > 0 {
			counts.reopened = statuses[ended-1].Time
		}
		answers[a.question] = append(answers[a.question], counts)
	}
	return answers
}

// VerdictOn is the Verdict of some checks of one commit. Only an approval needs its pushers.
func VerdictOn(ctx context.Context, db *refdb.DB, repo cluster.RepoID, commit object.ID, checks []cluster.Check, by ...Pusher) (Status, error) {
	if ExcludesPushers(checks) {
		hints, err := ReadHints(ctx, db, repo)
		if err != nil {
			return Status{}, err
		}
		by = slices.Concat(by, hints.all[commit])
	}
	answer := Ask(ctx, db, repo, Question{[]object.ID{commit}, checks, Pushers{commit: by}})[0]
	if err := answer.Err(); err != nil {
		return Status{}, err
	}
	return answer.Verdict(), nil
}
