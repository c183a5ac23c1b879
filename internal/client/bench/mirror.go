package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
)

// mirror is the one copy of trunk that stands for every user's clone: a user is a position in it.
// It learns only from the users' fetches, so it follows other generators and the merge queue too.
type mirror struct {
	mu        sync.RWMutex
	objects   synth.Objects
	commits   []*trunkCommit // by first parents, from the oldest that was cloned
	positions map[object.ID]int
	// unpacking is held to decode a pack. Racing writers fetch the same commits, so most that wait
	// for it then find their entries known.
	unpacking sync.Mutex
	// backlog is the size of the packs that wait for it.
	backlog atomic.Int64

	messages map[string]int // how often each is on trunk
	landed   []string       // the messages of the changes that were acknowledged, in order
}

// maxBacklogBytes takes a second or two to decode. Without it, a generator that lacks CPU learns of trunk ever later,
// so its users fetch ever larger packs, and it never recovers.
const maxBacklogBytes = 32 << 20

var errBacklog = errors.New("the generator had too many packs to check; give it more cores")

// cargo is what a pack must hold besides trunk.
type cargo struct {
	needed []synth.Entry
	// owned makes the objects that the clone has besides trunk's, on which deltas may be based. It may be nil.
	owned func() (synth.Objects, error)
}

type trunkCommit struct {
	id    object.ID
	added []object.ID // itself, and what its parent's tree does not hold
	pack  func() *synth.Pack
}

func newMirror() *mirror {
	return &mirror{
		objects: synth.Objects{}, positions: map[object.ID]int{},
		messages: map[string]int{},
	}
}

func (m *mirror) find(id object.ID) synth.Object {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.objects[id]
}

func (m *mirror) position(id object.ID) (int, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	position, ok := m.positions[id]
	return position, ok
}

// newest is the last position that anyone has fetched.
func (m *mirror) newest() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.commits) - 1
}

// between returns the commits after one position, up to another.
func (m *mirror) between(after, last int) []*trunkCommit {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.commits[after+1 : last+1]
}

func (m *mirror) checkout(position int) (synth.Work, error) {
	return synth.Checkout(m.find, m.between(position-1, position)[0].id, rand.Uint64())
}

// appendHaves fills a first round of negotiation from a clone that is at the given position.
func (m *mirror) appendHaves(haves []object.ID, position int) []object.ID {
	for _, c := range slices.Backward(m.between(max(-1, position+len(haves)-remote.MaxHaves), position)) {
		haves = append(haves, c.id)
	}
	return haves
}

// acknowledged notes that reads which start from now on must show a change.
func (m *mirror) acknowledged(change synth.Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.landed = append(m.landed, change.Message())
}

// trunkRead is what was known of trunk when a read began.
type trunkRead struct {
	oldest int
	landed []string
}

func (m *mirror) beginRead() trunkRead {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return trunkRead{len(m.commits) - 1, m.landed}
}

// receive checks and takes in what was fetched from position have, which is -1 for a clone. It returns the new position.
func (m *mirror) receive(read trunkRead, have int, got remote.Fetched, more cargo) (int, error) {
	if got.Pack != nil {
		if err := m.absorb(got, have, more); err != nil {
			return have, badPack(trunkName, err)
		}
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	position, ok := m.positions[got.Tip]
	if !ok || position < read.oldest {
		return have, wrong("trunk went back to %s", got.Tip)
	}
	if len(read.landed) > 0 && m.messages[read.landed[len(read.landed)-1]] == 0 {
		return have, wrong("trunk was shown at %s, without a change that was acknowledged", got.Tip)
	}
	return max(have, position), nil
}

// badPack blames the server for a pack that failed its check, unless the generator lacked the CPU or a file to check it.
func badPack(branch string, err error) error {
	if _, ofAFile := errors.AsType[*fs.PathError](err); ofAFile || errors.Is(err, errBacklog) {
		return err
	}
	return wrong("fetching %s: %v", branch, err)
}

// absorb checks that a pack holds all that lies between position have and its tip, and keeps that.
func (m *mirror) absorb(got remote.Fetched, have int, more cargo) error {
	if m.recognises(got, have, more) {
		return nil
	}
	size := int64(len(got.Pack))
	ahead := m.backlog.Add(size) - size
	defer m.backlog.Add(-size)
	if ahead > maxBacklogBytes {
		return errBacklog
	}
	m.unpacking.Lock()
	defer m.unpacking.Unlock()
	if m.recognises(got, have, more) {
		return nil
	}
	objects, err := more.unpack(got.Pack, m.find)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.Copy(m.objects, objects)
	if err := m.extend(got.Tip); err != nil {
		return err
	}
	for position := have + 1; position <= m.positions[got.Tip]; position++ {
		for _, id := range m.commits[position].added {
			if _, ok := objects[id]; !ok {
				return fmt.Errorf("the pack lacks %s", id)
			}
		}
	}
	for _, e := range more.needed { // No branch is ever merged, so these are not trunk's.
		delete(m.objects, e.ID)
	}
	return nil
}

// unpack decodes a pack as Git would, and checks that it holds the cargo.
func (c cargo) unpack(pack []byte, trunk synth.Finder) (objects synth.Objects, err error) {
	var owned synth.Objects
	if c.owned != nil {
		if owned, err = c.owned(); err != nil {
			return nil, err
		}
	}
	if objects, err = synth.Unpack(pack, owned.Or(trunk)); err != nil {
		return nil, err
	}
	for _, e := range c.needed {
		if _, ok := objects[e.ID]; !ok {
			return nil, fmt.Errorf("the pack lacks %s", e.ID)
		}
	}
	return objects, nil
}

// recognises reports whether a pack holds just what it should, in entries that were pushed or decoded before.
func (m *mirror) recognises(got remote.Fetched, have int, more cargo) bool {
	entries := slices.Clone(more.needed)
	m.mu.RLock()
	tip, known := m.positions[got.Tip]
	for position := have + 1; known && position <= tip; position++ {
		for _, id := range m.commits[position].added {
			entries = append(entries, m.objects[id].Entry)
		}
	}
	m.mu.RUnlock()
	return known && !slices.Contains(entries, synth.Entry{}) && synth.Copies(got.Pack, entries)
}

// extend gives positions to a commit and those of its first parents that have none.
func (m *mirror) extend(tip object.ID) error {
	var fresh []object.ID
	for {
		position, known := m.positions[tip]
		buildsOnKnown := known && len(fresh) > 0
		if buildsOnKnown && position != len(m.commits)-1 {
			return fmt.Errorf("trunk forked at %s", tip)
		}
		if known {
			break
		}
		parsed, err := object.ParseCommit(m.objects[tip].Data)
		isFirstFetch := len(m.commits) == 0 && len(fresh) > 0
		if err != nil && isFirstFetch {
			break // the boundary of the shallow clone
		} else if err != nil {
			return fmt.Errorf("commit %s is missing", tip)
		}
		fresh, tip = append(fresh, tip), object.ID{}
		if len(parsed.Parents) > 0 {
			tip = parsed.Parents[0]
		}
	}
	for _, id := range slices.Backward(fresh) {
		if err := m.add(id); err != nil {
			return err
		}
	}
	return nil
}

func (m *mirror) add(id object.ID) (err error) {
	var parent object.ID
	if len(m.commits) > 0 {
		parent = m.commits[len(m.commits)-1].id
	}
	c := &trunkCommit{id: id}
	if c.added, err = m.objects.Added(id, parent); err != nil {
		return err
	}
	c.pack = sync.OnceValue(func() *synth.Pack { return synth.Repack(m.find, c.added) })
	parsed, err := object.ParseCommit(m.objects[id].Data)
	m.messages[string(parsed.Message)]++
	m.positions[id], m.commits = len(m.commits), append(m.commits, c)
	return err
}
