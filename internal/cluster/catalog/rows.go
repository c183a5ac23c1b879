package catalog

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// format is the version of the rows, in the catalog group and in each node's cache.
const format = 2

// The keys of rows. Each node, shard, repository and credential has its own, so that a change to
// one costs no copy of the others. The rest of the State is the settings.
const (
	settingsKey      = "settings"
	nodePrefix       = "node/"
	shardPrefix      = "shard/"
	repoPrefix       = "repo/"
	credentialPrefix = "credential/"
)

// row is one stored record. No Value means that it is deleted.
type row struct {
	Key   string
	Value json.RawMessage `json:",omitempty"`
}

func (r row) size() int { return len(r.Key) + len(r.Value) }

// head identifies one moment of the catalog.
type head struct {
	Format   int
	Revision int64
	// Stamp tells apart two histories that reach the same revision, as after a recovery.
	Stamp string
	// Edited is the last revision whose proposal had Edits. Every change of the State has, the epoch aside.
	Edited int64
	Epoch  cluster.Epoch
	// LeaptIn is the group's recovery epoch as of its last leap.
	LeaptIn uint64 `json:",omitempty"`
	// Leaps has a random word for each leap that this history has been through.
	Leaps string `json:",omitempty"`
	branches
}

// descendsFrom reports whether a history has been through every leap of another.
func (h head) descendsFrom(other head) bool {
	own := strings.Fields(h.Leaps)
	return !slices.ContainsFunc(strings.Fields(other.Leaps), func(leap string) bool { return !slices.Contains(own, leap) })
}

// hasPartedFrom reports whether two histories are of recoveries that knew nothing of each other.
func (h head) hasPartedFrom(other head) bool { return !h.descendsFrom(other) && !other.descendsFrom(h) }

// isLaterThan is a partial order: of two heads that have parted, neither is the later.
func (h head) isLaterThan(other head) bool {
	leadsOn := h.supersedes(other) || h.descendsFrom(other) && h.includes(other)
	return leadsOn && h.Revision > other.Revision
}

// supersedes reports whether a recovery has left another's history behind.
func (h head) supersedes(other head) bool { return h.descendsFrom(other) && !other.descendsFrom(h) }

// passing returns a head that is later than another, whatever the clocks said, and descends from both.
func (h head) passing(other head) head {
	leaps := slices.Sorted(strings.FieldsSeq(h.Leaps + " " + other.Leaps))
	h.Leaps, h.Stamp = strings.Join(slices.Compact(leaps), " "), rand.Text()
	h.branches = h.branches.with(other.Branch, other.Revision)
	h.Revision, h.Epoch = max(h.Revision, other.Revision)+1, max(h.Epoch, other.Epoch)
	return h
}

// change is the rows that lead to a head: from the one before, or if Whole, from nothing.
type change struct {
	head
	Whole bool  `json:",omitempty"`
	Rows  []row `json:",omitempty"`
	// Seen is how far the group had got when its leader sent this. It is only evidence that a member's disk is old.
	Seen etcdgroup.Sighting `json:",omitzero"`
}

// next returns the change that a proposal makes at this head.
func (h head) next(p proposal) (change, error) {
	isCurrent := h.Edited <= p.Base && h.Revision >= p.Base
	if p.Edits && !isCurrent {
		return change{}, errConflict
	}
	h.Format, h.Stamp = format, p.Stamp
	h.Revision++
	h.Epoch = max(h.Epoch, 1)
	if p.Advance && (p.From == 0 || h.Epoch <= p.From) {
		h.Epoch++
	}
	if p.Edits {
		h.Edited = h.Revision
	}
	return change{head: h, Rows: p.Rows}, nil
}

func encode(value any) json.RawMessage {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encoding a %T: %v", value, err)) // These are plain data.
	}
	return encoded
}

func credentialRow(c auth.Credential) row { return row{credentialPrefix + c.ID, encode(c)} }

// stateRows returns the settings first.
func stateRows(s *cluster.State) []row {
	rows := topologyRows(s)
	for repo := range s.Repos.All() {
		rows = append(rows, repoRow(repo))
	}
	return rows
}

func repoRow(repo *cluster.Repo) row { return row{repoPrefix + repo.Name, encode(repo)} }

// topologyRows is stateRows without the repositories.
func topologyRows(s *cluster.State) []row {
	settings := *s
	settings.Revision, settings.Epoch, settings.Nodes, settings.Shards = 0, 0, nil, nil
	rows := []row{{settingsKey, encode(settings)}}
	for id, node := range s.Nodes {
		rows = append(rows, row{fmt.Sprint(nodePrefix, id), encode(node)})
	}
	for id, shard := range s.Shards {
		rows = append(rows, row{fmt.Sprint(shardPrefix, id), encode(shard)})
	}
	return rows
}

func emptyState() *cluster.State {
	return &cluster.State{
		Nodes:  map[cluster.NodeID]cluster.Node{},
		Shards: map[cluster.ShardID]cluster.Shard{},
	}
}

// editRows returns the rows that edit changes in a copy of base. Only the repositories that it reads are copied.
func editRows(base *cluster.State, edit func(*cluster.State) error) ([]row, error) {
	before := topologyRows(base)
	draft, err := withRows(emptyState(), before)
	if err != nil {
		return nil, err
	}
	draft.Revision, draft.Epoch, draft.Repos = base.Revision, base.Epoch, base.Repos.Draft(cloneRepo)
	if err := edit(draft); err != nil {
		return nil, err
	}
	draft.KeepFormerMembers(base)
	if draft.UnsettlesPacksOf(base) {
		draft.BeginRedundancyCheck()
	}
	after := topologyRows(draft)
	for _, name := range draft.Repos.Touched() {
		if old := base.Repos.Get(name); old != nil {
			before = append(before, repoRow(old))
		}
		if repo := draft.Repos.Get(name); repo != nil {
			after = append(after, repoRow(repo))
		}
	}
	return difference(before, after), nil
}

func cloneRepo(repo *cluster.Repo) (clone *cluster.Repo) {
	if err := json.Unmarshal(encode(repo), &clone); err != nil {
		panic(fmt.Sprintf("copying a repository: %v", err)) // It was decoded from a row.
	}
	return clone
}

// difference returns the rows that turn one set into another: the deletions, and then the rest in their order.
func difference(before, after []row) []row {
	gone := make(map[string][]byte, len(before))
	for _, r := range before {
		gone[r.Key] = r.Value
	}
	var changed, deleted []row
	for _, r := range after {
		if !bytes.Equal(gone[r.Key], r.Value) {
			changed = append(changed, r)
		}
		delete(gone, r.Key)
	}
	for key := range gone {
		deleted = append(deleted, row{Key: key})
	}
	return append(deleted, changed...)
}

// withRows returns base with the rows applied. It copies only the maps that they touch.
func withRows(base *cluster.State, rows []row) (*cluster.State, error) {
	s := *base
	nodes, shards, repos := draftOf(base.Nodes), draftOf(base.Shards), base.Repos
	for _, r := range rows {
		var err error
		switch kind, name, _ := strings.Cut(r.Key, "/"); kind + "/" {
		case settingsKey + "/":
			s = cluster.State{}
			err = json.Unmarshal(r.Value, &s)
		case nodePrefix:
			err = setNumbered(&nodes, name, r.Value)
		case shardPrefix:
			err = setNumbered(&shards, name, r.Value)
		case repoPrefix:
			if repos.Delete(name); r.Value != nil {
				repo := &cluster.Repo{}
				err = json.Unmarshal(r.Value, repo)
				repos.Put(repo)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("decoding %s: %w", r.Key, err)
		}
	}
	s.Nodes, s.Shards, s.Repos = nodes.entries, shards.entries, repos
	return &s, nil
}

// draft is a published map that is copied when it is first written.
type draft[K comparable, V any] struct {
	entries map[K]V
	private bool
}

func draftOf[K comparable, V any](published map[K]V) draft[K, V] {
	return draft[K, V]{entries: published}
}

func (d *draft[K, V]) set(key K, encoded []byte) error {
	if !d.private {
		d.entries, d.private = maps.Clone(d.entries), true
	}
	if encoded == nil {
		delete(d.entries, key)
		return nil
	}
	var value V
	err := json.Unmarshal(encoded, &value)
	d.entries[key] = value
	return err
}

func setNumbered[K ~uint32, V any](d *draft[K, V], number string, encoded []byte) error {
	var key K
	if _, err := fmt.Sscan(number, &key); err != nil {
		return err
	}
	return d.set(key, encoded)
}
