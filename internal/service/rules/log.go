package rules

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
)

// Violation is an update that a rule refused, or would have. It never holds a secret or a commit's message.
type Violation struct {
	Rule    string `json:"rule"`
	Kind    Kind   `json:"kind"`
	LogOnly bool   `json:"log_only,omitempty"`
	// Undecided says that the rule could not be applied, so the update may pass if it is tried again.
	Undecided bool `json:"undecided,omitempty"`
	// Commit is the object at fault, and Path the file, as far as there is one.
	Commit object.ID `json:"commit,omitzero"`
	Path   string    `json:"path,omitempty"`
	// Message says all of that, and what to do.
	Message string `json:"message"`

	// Whoever logs it sets the rest.
	Time       time.Time `json:"time"`
	Ref        string    `json:"ref"`
	Credential string    `json:"credential"`
	User       string    `json:"user,omitempty"`
}

// Outcome is "refused", or "logged".
func (v Violation) Outcome() string {
	if v.LogOnly {
		return "logged"
	}
	return "refused"
}

func violationOf(rule *cluster.ContentRule, fault string) Violation {
	return Violation{Rule: rule.Name, Kind: KindOf(rule), LogOnly: rule.LogOnly, Message: fmt.Sprintf("rule %q: %s", rule.Name, fault)}
}

// Unjudged is the violation of a set's first rule by an update that is past what can be judged.
func (s Set) Unjudged(why error) Violation { return violationOf(s[0], why.Error()) }

// maxLogged bounds what a node remembers of one repository's violations, and of all (I7).
const maxLoggedOfRepo, maxLogged = 100, 2000

// Log has a node's latest violations, in memory. The node's own log and its metrics have them all. A nil Log remembers none.
type Log struct {
	mu     sync.Mutex
	latest []logged
}

type logged struct {
	repo cluster.RepoID
	Violation
}

// Add records a violation.
func (l *Log) Add(repo *cluster.Repo, v Violation) {
	outcome := v.Outcome()
	v.Ref, v.User, v.Message = Redact(v.Ref), Redact(v.User), Redact(v.Message)
	violations.WithLabelValues(v.Rule, string(v.Kind), outcome).Inc()
	slog.Info("an update broke a rule", "outcome", outcome, "repo", repo.Name, "ref", v.Ref, "credential", v.Credential, "user", v.User, "why", v.Message)
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = append(l.latest, logged{repo.ID, v})
	first, count := 0, 0
	for i, other := range slices.Backward(l.latest) {
		if other.repo == repo.ID {
			first, count = i, count+1
		}
	}
	if count > maxLoggedOfRepo {
		l.latest = slices.Delete(l.latest, first, first+1)
	} else if len(l.latest) > maxLogged {
		l.latest = slices.Delete(l.latest, 0, 1)
	}
}

// Latest returns a repository's violations, oldest first.
func (l *Log) Latest(repo cluster.RepoID) (all []Violation) {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range l.latest {
		if entry.repo == repo {
			all = append(all, entry.Violation)
		}
	}
	return all
}
