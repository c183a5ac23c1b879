package proto

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
)

// MemberTerm states that a member was in a Raft term. Its zero value states nothing.
type MemberTerm struct {
	Shard        cluster.ShardID
	Member, Term uint64
}

func (t *MemberTerm) fields(c *message.Codec) {
	message.Int(c, 1, &t.Shard)
	message.Int(c, 2, &t.Member)
	message.Int(c, 3, &t.Term)
}

// LeaderClaim is a leader's statement that it has every acknowledged write, unless it has been replaced. A reader
// believes it once a majority of the voters has confirmed the leader's term.
type LeaderClaim struct {
	Leader MemberTerm
	Voters []uint64
}

func (cl *LeaderClaim) fields(c *message.Codec) {
	message.Embed(c, 1, cl.Leader.fields)
	message.List(c, 2, &cl.Voters, func(id *uint64, c *message.Codec) { message.Int(c, 1, id) })
}

// Made reports whether there is a claim.
func (cl LeaderClaim) Made() bool { return cl.Leader != MemberTerm{} }

// ConfirmedBy reports whether a majority of the voters was in the leader's term.
func (cl LeaderClaim) ConfirmedBy(terms []MemberTerm) bool {
	agreed := 0
	for _, voter := range cl.Voters {
		if voter == cl.Leader.Member || slices.Contains(terms, MemberTerm{cl.Leader.Shard, voter, cl.Leader.Term}) {
			agreed++
		}
	}
	return agreed > len(cl.Voters)/2
}

// OutdatedBy reports whether some member has gone on to a later term.
func (cl LeaderClaim) OutdatedBy(terms []MemberTerm) bool {
	return slices.ContainsFunc(terms, func(t MemberTerm) bool { return t.Shard == cl.Leader.Shard && t.Term > cl.Leader.Term })
}

// TermsReply answers MethodTerms, with one term for each replica on the node.
type TermsReply []MemberTerm

// Fields is the message's schema.
func (r *TermsReply) Fields(c *message.Codec) {
	message.List(c, 1, (*[]MemberTerm)(r), (*MemberTerm).fields)
}
