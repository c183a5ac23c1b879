package etcdgroup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// To its members, a restore of every disk is only a restart. So the group uses the terms of the abandoned history again.
//
//	          +-- abandoned: term 5, entries 8 to 40 ------ C, if it comes back with a later snapshot
//	A, B, C   |
//	to 7      +-- restored: term 5, entries 8 to 20 ------- A, B
//
// By terms and indexes, C has all that A and B have. But in one history a term has one leader, and so opens alike in every log
// that has any of it, committed or not. Two logs in which a term opens differently are strangers. This file does no I/O.

// An opening is how a term began.
type opening struct {
	Term uint64
	// After is the entry before the term's first, which is empty.
	After entryID
	// Request is the id of the request in its second entry, or zero if that is not known. Each run's ids begin at random.
	Request uint64 `json:",omitempty"`
}

func (o opening) contradicts(other opening) bool {
	areKnown := o.Request != 0 && other.Request != 0
	return o.After != other.After || areKnown && o.Request != other.Request
}

// Openings has those of a log's latest maxTerms terms, in order (I7). It lacks any that the member has not seen, and 0.5 reports
// none. It is never changed in place.
type Openings []opening

func (o Openings) find(term uint64) (int, bool) {
	return slices.BinarySearchFunc(o, term, func(known opening, term uint64) int { return cmp.Compare(known.Term, term) })
}

// with adds some openings, which replace any that they contradict.
func (o Openings) with(more ...opening) Openings {
	for _, next := range more {
		switch i, found := o.find(next.Term); {
		case !found:
			o = slices.Concat(o[:i], Openings{next}, o[i:])
		case next.Request != 0 || next.contradicts(o[i]):
			o = slices.Concat(o[:i], Openings{next}, o[i+1:])
		}
	}
	return o[max(0, len(o)-maxTerms):]
}

// following returns the Openings of a log in which an entry comes next after previous.
func (o Openings) following(previous entryID, entry *raftpb.Entry) Openings {
	id := idOf(entry)
	if id.Term != previous.Term && id.Index == previous.Index+1 {
		return o.with(opening{Term: id.Term, After: previous})
	}
	if i, found := o.find(id.Term); found && id.Index == o[i].After.Index+2 {
		return o.with(opening{id.Term, o[i].After, requestIn(entry)})
	}
	return o
}

// requestIn returns the id that an entry's proposer gave it, or zero.
func requestIn(entry *raftpb.Entry) uint64 {
	var request pb.InternalRaftRequest
	var change raftpb.ConfChange
	switch kind := entry.GetType(); {
	case kind == raftpb.EntryNormal && proto.Unmarshal(entry.GetData(), &request) == nil:
		return cmp.Or(request.GetHeader().GetID(), request.GetID())
	case kind == raftpb.EntryConfChange && proto.Unmarshal(entry.GetData(), &change) == nil:
		return change.GetId()
	}
	return 0
}

// partsFrom returns the first term that opens differently in two logs, or zero. A recovery ranks them by their lineages instead.
func (p Progress) partsFrom(other Progress) uint64 {
	if recoveryEpoch(p.Term) != recoveryEpoch(other.Term) {
		return 0
	}
	for _, own := range p.Openings {
		if i, found := other.Openings.find(own.Term); found && own.contradicts(other.Openings[i]) {
			return own.Term
		}
	}
	return 0
}

func (p Progress) isStrangerTo(other Progress) bool { return p.partsFrom(other) > 0 }

// hasOutlived reports whether a log has forgotten how every term of another opened, so that nothing would show them to be strangers.
func (p Progress) hasOutlived(other Progress) bool {
	return len(p.Openings) == maxTerms && p.Openings[0].Term > other.Last.Term
}

const openingBytes = 4 * 8

func (o Openings) encode() (row []byte) {
	for _, each := range o {
		for _, number := range []uint64{each.Term, each.After.Term, each.After.Index, each.Request} {
			row = binary.BigEndian.AppendUint64(row, number)
		}
	}
	return appendChecksum(row, openingsKey, row)
}

func decodeOpenings(row []byte) (o Openings, _ error) {
	for rest := row; len(rest) >= openingBytes; rest = rest[openingBytes:] {
		number := func(i int) uint64 { return binary.BigEndian.Uint64(rest[8*i:]) }
		o = append(o, opening{number(0), entryID{number(1), number(2)}, number(3)})
	}
	if !slices.Equal(row, o.encode()) {
		return nil, errors.New("the list of openings fails its checksum")
	}
	return o, nil
}
