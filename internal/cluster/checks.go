package cluster

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"
)

// DefaultCheckTimeout is how long a candidate waits for its checks, unless its branch's rule says otherwise.
const DefaultCheckTimeout = time.Hour

// ChangeLifetime is how long a change may wait in a queue.
const ChangeLifetime = 7 * 24 * time.Hour

// A Check is a commit status that must be a success before a branch moves to that commit.
type Check struct {
	// Name is the status's context. As on GitHub, case does not matter.
	Name string `json:"name"`
	// Reporters match the names of the credentials that may report it, besides the administrators'.
	// NAME:CLAIM=VALUE matches only those holders of a trust's tokens who have such a claim.
	Reporters []Pattern `json:"reporters,omitempty"`
	// An Approval is asked of each commit that was pushed, and not of the commit that lands.
	Approval bool `json:"approval,omitempty"`
	// SelfApproval says whether a change's pusher may approve it. It is nil in a rule from before release 0.5, when they could.
	SelfApproval *bool `json:"self_approval,omitempty"`
}

// CheckKey is the same for all spellings of a check's name.
func CheckKey(name string) string { return strings.ToLower(name) }

// Is reports whether the check has a name.
func (c Check) Is(name string) bool { return CheckKey(c.Name) == CheckKey(name) }

// Trusts reports whether a credential's name is among the reporters, or else one of those that its holder has matched by a claim.
func (c Check) Trusts(credential string, byClaim []Pattern) bool {
	return slices.ContainsFunc(c.Reporters, func(p Pattern) bool { return p.Match(credential) || slices.Contains(byClaim, p) })
}

// ExcludesPusher reports whether a change needs someone else's approval.
func (c Check) ExcludesPusher() bool { return c.Approval && c.SelfApproval != nil && !*c.SelfApproval }

// Requires reports whether the rule has a check of that name and kind.
func (r Rule) Requires(check Check) bool {
	return slices.ContainsFunc(r.Checks, func(c Check) bool { return c.Is(check.Name) && c.Approval == check.Approval })
}

// Approvals returns the rule's checks that are approvals.
func (r Rule) Approvals() []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(c Check) bool { return !c.Approval })
}

// Tests returns the rule's checks that are asked of the commit that lands.
func (r Rule) Tests() []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(c Check) bool { return c.Approval })
}

// Patience is how long a candidate waits for its checks.
func (r Rule) Patience() time.Duration { return cmp.Or(r.CheckTimeout, DefaultCheckTimeout) }

// QueuePrefix is where changes are pushed for the merge queue. No ref can exist there.
const QueuePrefix = "refs/for/"

// Only the merge queue writes refs in these namespaces, and no rule governs them. Each ref is PREFIX/BRANCH/ID.
const (
	// CandidatePrefix has the commits that wait to be tested.
	CandidatePrefix = "refs/queue/"
	// EnqueuedPrefix has the changes as they were pushed. It sorts before the branches, so a backup that misses
	// a change's ref has the branch on which that change landed.
	EnqueuedPrefix = "refs/enqueued/"
)

// KeptForQueue reports whether a name is in one of the merge queue's namespaces.
func KeptForQueue(ref string) bool {
	return strings.HasPrefix(ref, CandidatePrefix) || strings.HasPrefix(ref, EnqueuedPrefix)
}

var queueRefID = regexp.MustCompile(`/[0-9a-f]{11}-[0-9a-f]{8}$`)

// MadeByQueue tells the merge queue's refs from any that users made before their names were kept for it.
func MadeByQueue(ref string) bool { return KeptForQueue(ref) && queueRefID.MatchString(ref) }
