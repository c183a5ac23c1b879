package proto

import (
	"encoding/binary"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// The calls about callers' names. replica/names.go has the protocol.
var (
	// MethodNames has the leader read or write a quorum of its members, and MethodMemberNames is its call to one of them.
	MethodNames       = Method{Name: "refs.names", WhileRecovering: true}
	MethodMemberNames = Method{Name: "refs.member_names", WhileRecovering: true}
)

// NameRow is a name as it is stored and sent. Its key is the repository, the slot, and then the user, credential and ref with NULs between.
type NameRow struct {
	Key string
	// Stamp is zero in a row that the leader has yet to stamp.
	Stamp int64
	// Removed drops the name, unless that has a later stamp.
	Removed bool
}

const repoBytes, slotBytes = 4, 2

// RepoNames begins the keys of a repository's names.
func RepoNames(repo cluster.RepoID) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(repo)))
}

// SetKey begins the keys of a caller's names in a slot.
func SetKey(who refstore.Caller, slot cluster.Slot) string {
	return RepoNames(who.Repo) + string(binary.BigEndian.AppendUint16(nil, uint16(slot))) + who.User + "\x00" + who.Credential + "\x00"
}

// SetOf returns the SetKey with which a key begins.
func SetOf(key string) string { return key[:strings.LastIndexByte(key, 0)+1] }

// SlotOfName returns the slot of a key, or of a SetKey.
func SlotOfName(key string) cluster.Slot {
	return cluster.Slot(binary.BigEndian.Uint16([]byte(key[repoBytes:repoBytes+slotBytes]))) % cluster.Slots
}

// Name decodes the row.
func (r NameRow) Name() refstore.Name {
	n := refstore.Name{Slot: SlotOfName(r.Key), Stamp: r.Stamp}
	n.Repo = cluster.RepoID(binary.BigEndian.Uint32([]byte(r.Key[:repoBytes])))
	var rest string
	n.User, rest, _ = strings.Cut(r.Key[repoBytes+slotBytes:], "\x00")
	n.Credential, n.Ref, _ = strings.Cut(rest, "\x00")
	return n
}

func (r *NameRow) fields(c *message.Codec) {
	message.Text(c, 1, &r.Key)
	message.Int(c, 2, &r.Stamp)
	message.Bool(c, 3, &r.Removed)
}

// NamesRequest is a write if it has Rows, a read of a user's names if it has a Caller, and otherwise a read of a page of all names.
type NamesRequest struct {
	// Slots are those that the request is about.
	Slots cluster.SlotSet

	// Most bounds the set of the Rows that have no stamp.
	Rows []NameRow
	Most int

	refstore.NameQuery

	// A page has the names whose keys have a Prefix, From a key on.
	Prefix, From string

	// Leftovers asks for what the shard has of the slots, whether or not it owns them.
	Leftovers bool
	// Forwarded says that a follower has passed the request on.
	Forwarded bool
}

// Fields is the message's schema.
func (r *NamesRequest) Fields(c *message.Codec) {
	slotsField(c, 1, &r.Slots)
	message.List(c, 2, &r.Rows, (*NameRow).fields)
	message.Int(c, 3, &r.Most)
	message.Int(c, 4, &r.Repo)
	message.Text(c, 5, &r.User)
	message.Text(c, 6, &r.Credential)
	message.Int(c, 7, &r.Own)
	message.Int(c, 8, &r.Others)
	message.Text(c, 9, &r.Prefix)
	message.Text(c, 10, &r.From)
	message.Bool(c, 11, &r.Leftovers)
	message.Bool(c, 12, &r.Forwarded)
}

// IsForPage reports whether the request is neither a write nor for one user.
func (r *NamesRequest) IsForPage() bool { return len(r.Rows) == 0 && r.User == "" }

// Sized returns a method as it suits the request's reply.
func (r *NamesRequest) Sized(m Method) Method {
	m.Bulk = r.Own > PageEntries || r.IsForPage()
	return m
}

// NamesVerdict says what to make of a NamesReply. Of two, the greater prevails.
type NamesVerdict byte

// The verdicts.
const (
	// NamesExact: the write is on a majority of disks, or the read has every name that was acknowledged.
	NamesExact NamesVerdict = iota
	// NamesLost: the read may lack names, since too few members have caught up, and the others are not coming back.
	NamesLost
	// NamesUnsure: it may lack names that an absent member has.
	NamesUnsure
	// NamesFull: the write would have passed its bound.
	NamesFull
	// NamesMoved: the shard does not own every slot that was asked for.
	NamesMoved
)

// NamesReply answers a NamesRequest.
type NamesReply struct {
	Verdict NamesVerdict
	// Peer is whom to ask for a slot that has moved.
	Peer cluster.ShardID
	// Held is the size of a set after a write.
	Held int
	// Rows are in order of key. Next is where the next page begins, or empty after the last.
	Rows    []NameRow
	Next    string
	Crowded bool

	// Claim is the leader's, which a quorum has confirmed.
	Claim LeaderClaim
	// Term and CaughtUp are a member's word of itself.
	Term     MemberTerm
	CaughtUp bool
}

// Fields is the message's schema.
func (r *NamesReply) Fields(c *message.Codec) {
	message.Int(c, 1, &r.Verdict)
	message.Int(c, 2, &r.Peer)
	message.Int(c, 3, &r.Held)
	message.List(c, 4, &r.Rows, (*NameRow).fields)
	message.Text(c, 5, &r.Next)
	message.Bool(c, 6, &r.Crowded)
	message.Embed(c, 7, r.Claim.fields)
	message.Embed(c, 8, r.Term.fields)
	message.Bool(c, 9, &r.CaughtUp)
}
