package cluster

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

// RepoID names a repository in keys and pack names. It is never reused.
type RepoID uint32

// Repo is a repository and its policy.
type Repo struct {
	ID   RepoID `json:"id"`
	Name string `json:"name"`
	// ObjectFormat never changes, except while FormatUnsettled says that the first push is to choose it.
	ObjectFormat    object.Format `json:"object_format,omitzero"`
	FormatUnsettled bool          `json:"format_unsettled,omitempty"`
	// SHA256Proposed stops pushes of SHA-1 while the format is unsettled, so that a push of SHA-256 can see whether there has been one.
	SHA256Proposed bool `json:"sha256_proposed,omitempty"`
	// Trunk is the full name of the ref that HEAD points to.
	Trunk string `json:"trunk"`
	// TrunkUnsettled says that no one has chosen trunk yet, so that a push may (trunk.go).
	TrunkUnsettled bool `json:"trunk_unsettled,omitempty"`
	// StandInRule is the rule that a stand-in already had when it took another's place.
	StandInRule Rule `json:"stand_in_rule,omitzero"`
	// SavedStandIns carries the branches that may follow a stand-in from a backup of format 4 to the end of its restore.
	SavedStandIns []string `json:"saved_stand_ins,omitempty"`
	// FormerTrunks are the refs that were trunk before it.
	FormerTrunks []string `json:"former_trunks,omitempty"`
	// TrunkTerms has the latest changes of trunk, the oldest first.
	TrunkTerms []TrunkTerm `json:"trunk_terms,omitempty"`
	// TrunkCopy is set from when a rename of trunk creates a branch until that rename is done.
	TrunkCopy *TrunkCopy `json:"trunk_copy,omitempty"`
	// Listing says which refs a fetch is shown.
	Listing Listing `json:"listing"`
	// Namespaces are the first few unusual directories below refs/ in which pushes have created refs. There may be others.
	Namespaces []string `json:"namespaces,omitempty"`
	// Rules are tried in order; the first whose pattern matches a ref governs it.
	Rules []Rule `json:"rules,omitempty"`
	// ContentRules say what updates may bring.
	ContentRules []ContentRule `json:"content_rules,omitempty"`
	// LogRetention is how long a ref's log keeps each update. Zero keeps no log.
	LogRetention time.Duration `json:"log_retention,omitempty"`
	Webhooks     []Webhook     `json:"webhooks,omitempty"`
	LandingKey   LandingKey    `json:"landing_key,omitzero"`
	// UnsignedLandings says that the queue made commits before there was a LandingKey.
	UnsignedLandings bool `json:"unsigned_landings,omitempty"`
	// RestoredFrom is the id of the backup from which the repository was made, or is being made.
	RestoredFrom string `json:"restored_from,omitempty"`
	// CopyOf lists the repositories of this cluster from which it descends by restores, the nearest last.
	CopyOf []Original `json:"copy_of,omitempty"`
	// Backups are the ids of its latest backups. Disks that are put back to an earlier state forget those made since.
	Backups []string `json:"backups,omitempty"`
	// Checkpoints has the last one of each backup that another may build on: the latest in each place, and any that are unfinished.
	Checkpoints Checkpoints `json:"checkpoints,omitempty"`
	// Purges counts those of its refs, and the times that trunk was protected again. A push or a change that began before the
	// last one is built again, and cached objects and records are void.
	Purges uint32 `json:"purges,omitempty"`
	// Revealed is when it last ceased to be hidden. No time to live counts from before then.
	Revealed time.Time `json:"revealed,omitzero"`
	// Hidden is nil while the repository is served.
	Hidden *Hidden `json:"hidden,omitempty"`
}

// The settings of a new repository.
const (
	DefaultTrunk        = "refs/heads/main"
	DefaultListingLimit = 10_000
	DefaultLogRetention = 7 * 24 * time.Hour
)

// NewRepo returns a repository with no id yet, whose trunk can be neither force-pushed nor deleted.
func NewRepo(name string) Repo {
	return Repo{
		Name:         name,
		Trunk:        DefaultTrunk,
		Listing:      Listing{Limit: DefaultListingLimit},
		LogRetention: DefaultLogRetention,
		LandingKey:   LandingKey{Salt: rand.Text()},
		Rules:        []Rule{{Refs: DefaultTrunk, NoForce: true, NoDelete: true}},
	}
}

// PredatesFormat4 reports whether the repository, or the one from which it was restored, was created in an earlier format.
func (r *Repo) PredatesFormat4() bool { return r.LandingKey.knowsRetired() }

// Original is a repository as its restored copy remembers it. The copy's waiting changes still rest on its credentials.
type Original struct {
	ID           RepoID `json:"id"`
	RestoredFrom string `json:"restored_from,omitempty"`
}

// maxOriginals bounds CopyOf (I7).
const maxOriginals = 16

// Originals returns the CopyOf for a repository whose settings come from a backup. It is empty unless the cluster
// still has the one that was saved, if only as deleted. One that was put back to before the backup may never have
// had a credential, and so cannot say that a missing one was revoked.
func (s *State) Originals(saved Repo) []Original {
	from := s.RepoByID(saved.ID)
	if from == nil || from.Is(Purging) || from.LandingKey.Salt != saved.LandingKey.Salt || from.wasPutBackBefore(saved) {
		return nil
	}
	all := append(slices.Clip(from.CopyOf), Original{from.ID, from.RestoredFrom})
	return all[max(len(all)-maxOriginals, 0):]
}

// MaxBackups bounds Backups (I7).
const MaxBackups = 32

// wasPutBackBefore reports whether the repository lacks the backup that some settings come from, though later ones cannot have displaced it.
func (r *Repo) wasPutBackBefore(saved Repo) bool {
	at := slices.Index(saved.Backups, saved.RestoredFrom)
	if at < 0 || slices.Contains(r.Backups, saved.RestoredFrom) {
		return false
	}
	endedEarlier := func(id string) bool { return slices.Contains(saved.Backups[at:], id) }
	return len(r.Backups) < MaxBackups || slices.ContainsFunc(r.Backups, endedEarlier)
}

// Lineage returns the ids of the repository and of those that it is a copy of.
func (r *Repo) Lineage() []RepoID {
	ids := []RepoID{r.ID}
	for _, original := range r.CopyOf {
		ids = append(ids, original.ID)
	}
	return ids
}

// TrunkCopy says that a branch was created at trunk's tip, to take trunk's place. So a rename that is run again knows the
// branch for its own, and brings it up to date.
type TrunkCopy struct {
	From string `json:"from"`
	To   string `json:"to"`
	Tip  string `json:"tip"`
}

// maxFormerTrunks bounds FormerTrunks (I7).
const maxFormerTrunks = 16

// RetireTrunk remembers the ref that is about to stop being trunk. None is ever forgotten, since no shard's table
// leads to a trunk's commits.
func (r *Repo) RetireTrunk() error {
	if slices.Contains(r.FormerTrunks, r.Trunk) {
		return nil
	}
	if len(r.FormerTrunks) == maxFormerTrunks {
		return fmt.Errorf("trunk has had %d other names, and can have no more", maxFormerTrunks)
	}
	r.FormerTrunks = append(slices.Clip(r.FormerTrunks), r.Trunk)
	return nil
}

// HasBeenTrunk reports whether a ref is trunk, or once was.
func (r *Repo) HasBeenTrunk(ref string) bool {
	return ref == r.Trunk || slices.Contains(r.FormerTrunks, ref)
}

// Rule is the policy for the refs that match a pattern. The zero Rule allows everything.
//
// Each of its switches refuses or deletes what stock Git would keep, so all are off but trunk's NoForce and NoDelete.
// Turn on those two, or Pushers, for refs that others rely on, such as releases. Turn on QueueOnly for a branch that so
// many change at once that plain pushes compete with the queue (journal/bugs/plain-pushes-starve-the-queue.md). Set TTL
// to be rid of branches that agents leave behind (journal/bugs/expiry-waits-for-the-shard-scan.md). No gain was
// measured for any. See journal/off-by-default.md.
//
// Checks keep changes that fail their tests off a branch. There are none at first, since nothing lands until some CI system
// reports, and each landing then waits for it. Require them once CI tests refs/queue/. See journal/checked-queue.md.
type Rule struct {
	Refs     Pattern `json:"refs"`
	NoForce  bool    `json:"no_force,omitempty"`
	NoDelete bool    `json:"no_delete,omitempty"`
	// QueueOnly refs move only through refs/for/.
	QueueOnly bool `json:"queue_only,omitempty"`
	// Pushers, if any, match the names of the only tokens that may move the ref.
	Pushers []Pattern `json:"pushers,omitempty"`
	// TTL, if set, is how long after its last push the ref is deleted.
	TTL time.Duration `json:"ttl,omitempty"`
	// Checks must have passed before the branch moves. CheckTimeout, if set, takes the place of DefaultCheckTimeout.
	Checks       []Check       `json:"checks,omitempty"`
	CheckTimeout time.Duration `json:"check_timeout,omitempty"`
}

// Protects reports whether the rule restricts how a ref may move, or who may move it.
func (r Rule) Protects() bool { return r.NoForce || r.NoDelete || r.Gates() }

// Gates reports whether the rule may refuse even a fast-forward.
func (r Rule) Gates() bool { return r.QueueOnly || len(r.Pushers) > 0 || len(r.Checks) > 0 }

// RuleFor returns the rule that governs ref.
func (r *Repo) RuleFor(ref string) Rule {
	for _, rule := range r.Rules {
		if rule.Refs.Match(ref) && !MadeByQueue(ref) {
			return rule
		}
	}
	return Rule{}
}

// Pattern is a name in which each * stands for any run of characters, slashes included.
type Pattern string

// Match reports whether the pattern describes the whole of name.
func (p Pattern) Match(name string) bool {
	part, pattern, more := strings.Cut(string(p), "*")
	name, ok := strings.CutPrefix(name, part)
	if !ok || !more {
		return ok && name == ""
	}
	for {
		if part, pattern, more = strings.Cut(pattern, "*"); !more {
			return strings.HasSuffix(name, part)
		}
		if _, name, ok = strings.Cut(name, part); !ok {
			return false
		}
	}
}
