package refstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"
)

// A Set is a collection of stamped texts that only its store changes, by merges. Those need no read first, are safe to repeat, and
// share calls and log entries whatever their slots. It is read as any keys are.
//
// So that to add a member is a small write, a set is a tiny log-structured merge tree. Its tiers are keys, each of which spills its
// oldest members into the next. The first two have at least the latest RecentMembers. A member may be in several.
type Set struct {
	// Family has a NUL in its name, so all its sets share a slot. A query with Below reads one tier of them all.
	Family Key
	Name   string
}

// HolderOf returns who answers for the room that a set takes. That is its Name up to any blank.
func HolderOf(name string) string {
	holder, _, _ := strings.Cut(name, " ")
	return holder
}

// The shape of a set.
const (
	Tiers         = 3
	RecentTiers   = 2
	RecentMembers = 64
	// MaxSetBytes bounds the texts of one (I7).
	MaxSetBytes = 1280 << 10
	// An Add stamps a member anew only if it is among the first Restamped, or its stamp is restampAge old. So a client that
	// repeats a long Add writes only the first tier.
	Restamped, restampAge = 16, int64(time.Hour / time.Microsecond)
	// keyOverheadBytes is about what a store spends on a key beside its name and value.
	keyOverheadBytes = 100
)

// A tier that has over most members spills all but keep.
var spills = [Tiers - 1]struct{ most, keep int }{{16, 1}, {3 * RecentMembers, RecentMembers}}

// ErrSetFull means that a merge would have passed a bound, and has changed nothing.
var ErrSetFull = errors.New("the set is full")

// ErrPastShare means that an Add has changed nothing, since its holder's sets take as much of the shard as they may.
var ErrPastShare = errors.New("the names that your token has fetched, under all user names, take as much room as they may")

// Tier returns one of the set's keys.
func (s Set) Tier(tier int) Key {
	s.Family.Name += string(rune('0'+tier)) + s.Name
	return s.Family
}

// Member is one text of a set.
type Member struct {
	Text string
	// Stamp orders the members. It is about the time, in microseconds.
	Stamp int64
}

// How says what a Merge does with its members.
type How byte

// The ways to merge.
const (
	// Add makes them the latest, in the order given, whatever their writer's clock says. But see Restamped.
	Add How = iota
	// Load keeps their stamps. It drops the oldest members rather than fail.
	Load
	// Remove drops those that have no later stamp.
	Remove
)

// Merge is a change to a set.
type Merge struct {
	Set
	How     How
	Members []Member
	// Most bounds the set after an Add.
	Most int
	// Policy is as in a Fence, and Partial as in a Txn.
	Policy  int64
	Partial bool
}

// Merged is the outcome of a Merge. One that has failed may yet be applied, unless the error is ErrSetFull, ErrPastShare or a *FencedError.
type Merged struct {
	// Held is the size of the set. It may count a few members twice, but not if that would pass Most.
	Held int
	Err  error
}

// Union returns each text of some members once, with its latest stamp, and the latest first.
func Union(lists ...[]Member) []Member {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Member) int { return cmp.Or(cmp.Compare(b.Stamp, a.Stamp), strings.Compare(a.Text, b.Text)) })
	seen := make(map[string]bool, len(all))
	return slices.DeleteFunc(all, func(m Member) bool {
		isRepeat := seen[m.Text]
		seen[m.Text] = true
		return isRepeat
	})
}

// size is that of some members.
type size struct{ count, bytes int }

func (s size) with(members []Member) size {
	for _, m := range members {
		s.count, s.bytes = s.count+1, s.bytes+len(m.Text)
	}
	return s
}

// EncodeMembers takes them with the latest first. It stores of each only what differs from the last.
func EncodeMembers(members []Member) []byte { return encodeTier(members, size{}) }

// encodeTier begins with the size of the tiers below.
func encodeTier(members []Member, below size) []byte {
	out := binary.AppendUvarint(make([]byte, 0, 64+16*len(members)), uint64(below.count))
	out = binary.AppendUvarint(out, uint64(below.bytes))
	var last Member
	for _, m := range members {
		same := 0
		for same < min(len(last.Text), len(m.Text)) && last.Text[same] == m.Text[same] {
			same++
		}
		for _, n := range [...]int64{last.Stamp - m.Stamp, int64(same), int64(len(m.Text) - same)} {
			out = binary.AppendUvarint(out, uint64(n))
		}
		out, last = append(out, m.Text[same:]...), m
	}
	return out
}

// DecodeMembers returns at most so many of a tier's latest. Of a value that was cut short, it returns those that are whole.
func DecodeMembers(value []byte, most int) []Member {
	members, _ := decodeTier(value, most)
	return members
}

func decodeTier(value []byte, most int) (members []Member, below size) {
	isWhole := true
	next := func() uint64 {
		n, length := binary.Uvarint(value)
		value, isWhole = value[max(length, 0):], isWhole && length > 0
		return n
	}
	below = size{int(next()), int(next())}
	const usualBytes, usualTextBytes = 16, 48 // of a member, as it is stored and as it is read
	expected := min(max(most, 0), len(value)/usualBytes+1)
	var texts strings.Builder
	if len(value) > 0 {
		members = make([]Member, 0, expected)
		texts.Grow(expected * usualTextBytes)
	}
	for last := (Member{}); len(members) < most; members = append(members, last) {
		older, same, length := next(), next(), next()
		if !isWhole || same > uint64(len(last.Text)) || length > uint64(len(value)) {
			break
		}
		start := texts.Len()
		texts.WriteString(last.Text[:same])
		texts.Write(value[:length])
		last, value = Member{texts.String()[start:], last.Stamp - int64(older)}, value[length:]
	}
	return members, below
}

// OpenSet is a set while a store merges into it. It reads each tier only when it must.
type OpenSet struct {
	Set
	// Get returns the value of a key, which is empty if that is absent.
	Get func(Key) []byte

	// stored has the values of the tiers that have been read, and unread is the size of the rest.
	stored  [][]byte
	tiers   [][]Member
	unread  size
	changed bool
}

func (o *OpenSet) read(tiers int) {
	for len(o.tiers) < tiers {
		var value []byte
		if len(o.tiers) == 0 || o.unread.count > 0 {
			value = o.Get(o.Tier(len(o.tiers)))
		}
		members, below := decodeTier(value, len(value))
		o.stored, o.tiers, o.unread = append(o.stored, value), append(o.tiers, members), below
	}
}

// sizeFrom is that of a tier and those below it.
func (o *OpenSet) sizeFrom(tier int) size {
	total := o.unread
	for _, members := range o.tiers[tier:] {
		total = total.with(members)
	}
	return total
}

// Apply makes a merge.
func (o *OpenSet) Apply(m Merge) Merged {
	o.read(1)
	if m.How != Add {
		o.rewrite(m)
		return Merged{Held: o.sizeFrom(0).count}
	}
	news, floor := o.withoutFresh(m.Members), int64(0)
	if len(news) <= Restamped && o.beginsWith(news) {
		return Merged{Held: o.sizeFrom(0).count}
	}
	first := o.tiers[0]
	if len(first) > 0 {
		floor = first[0].Stamp
	}
	for i := range slices.Backward(news) {
		floor = max(floor+1, news[i].Stamp)
		news[i].Stamp = floor
	}
	if most := o.sizeFrom(0).with(news); most.count > m.Most || most.bytes > MaxSetBytes {
		o.read(Tiers)
		before := Union(o.tiers...)
		after := size{}.with(Union(before, news))
		if after.count > max(m.Most, len(before)) || after.bytes > MaxSetBytes {
			return Merged{len(before), ErrSetFull}
		}
		o.tiers, first = make([][]Member, Tiers), before
	}
	o.spill(Union(news, first))
	return Merged{Held: o.sizeFrom(0).count}
}

// withoutFresh returns those of an Add's members that are to be stamped.
func (o *OpenSet) withoutFresh(members []Member) []Member {
	if len(members) <= Restamped {
		return slices.Clone(members)
	}
	o.read(Tiers)
	stamps := map[string]int64{}
	for _, m := range Union(o.tiers...) {
		stamps[m.Text] = m.Stamp
	}
	return slices.Concat(members[:Restamped], slices.DeleteFunc(slices.Clone(members[Restamped:]), func(m Member) bool {
		stamp, isKnown := stamps[m.Text]
		return isKnown && m.Stamp-stamp < restampAge
	}))
}

// beginsWith reports whether some texts are the latest, in order.
func (o *OpenSet) beginsWith(members []Member) bool {
	latest := o.tiers[0]
	agrees := func() bool {
		count := min(len(latest), len(members))
		return slices.EqualFunc(members[:count], latest[:count], func(a, b Member) bool { return a.Text == b.Text })
	}
	if len(latest) < len(members) && agrees() {
		o.read(Tiers)
		latest = Union(o.tiers...)
	}
	return len(latest) >= len(members) && agrees()
}

// rewrite makes a merge that may concern any tier.
func (o *OpenSet) rewrite(m Merge) {
	o.read(Tiers)
	before := Union(o.tiers...)
	after := slices.Clone(before)
	if m.How == Load {
		after = Union(before, m.Members)
		for excess := (size{}).with(after).bytes - MaxSetBytes; excess > 0; after = after[:len(after)-1] {
			excess -= len(after[len(after)-1].Text)
		}
	} else {
		removed := make(map[string]int64, len(m.Members))
		for _, member := range m.Members {
			removed[member.Text] = max(removed[member.Text], member.Stamp)
		}
		after = slices.DeleteFunc(after, func(member Member) bool { return member.Stamp <= removed[member.Text] })
	}
	if !slices.Equal(before, after) {
		o.tiers = make([][]Member, Tiers)
		o.spill(after)
	}
}

// spill takes the new members of the first tier.
func (o *OpenSet) spill(first []Member) {
	o.tiers[0], o.changed = first, true
	for tier, rule := range spills {
		if len(o.tiers[tier]) <= rule.most {
			return
		}
		o.read(tier + 2)
		o.tiers[tier], o.tiers[tier+1] = o.tiers[tier][:rule.keep], Union(o.tiers[tier][rule.keep:], o.tiers[tier+1])
	}
}

// Growth is about how many more bytes the store has after the Writes.
func (o *OpenSet) Growth(writes []Step) (grown int) {
	for _, step := range writes {
		before := o.stored[step.Key.Name[len(o.Family.Name)]-'0']
		grown += weightOf(step.Key, step.Put) - weightOf(step.Key, before)
	}
	return grown
}

// Weigh returns who answers for one tier of a set, and about how many bytes it takes. The set's family must end with a NUL.
func Weigh(key Key, value []byte) (holder string, bytes int) {
	tierAndName := key.Name[strings.LastIndexByte(key.Name, 0)+1:]
	return HolderOf(tierAndName[min(1, len(tierAndName)):]), weightOf(key, value)
}

func weightOf(key Key, value []byte) int {
	if len(value) == 0 {
		return 0
	}
	return len(key.Name) + len(value) + keyOverheadBytes
}

// Writes returns the steps that store the merges, without their versions. If there are any, one is for the first tier, so the
// version of that key stands for the set's.
func (o *OpenSet) Writes() (steps []Step) {
	for tier := 0; o.changed && tier < len(o.tiers); tier++ {
		var value []byte
		if len(o.tiers[tier]) > 0 {
			value = encodeTier(o.tiers[tier], o.sizeFrom(tier+1))
		}
		if tier == 0 || !bytes.Equal(value, o.stored[tier]) {
			steps = append(steps, Step{Key: o.Tier(tier), Put: value, Delete: value == nil})
		}
	}
	return steps
}
