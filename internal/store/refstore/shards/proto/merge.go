package proto

import (
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// MergeRequest is the body of MethodMerge.
type MergeRequest []refstore.Merge

// Fields is the message's schema.
func (r *MergeRequest) Fields(c *message.Codec) {
	message.List(c, 1, (*[]refstore.Merge)(r), func(m *refstore.Merge, c *message.Codec) {
		message.Nested(c, 1, &m.Family, keyFields)
		message.Text(c, 2, &m.Name)
		message.Int(c, 3, &m.How)
		message.List(c, 4, &m.Members, func(member *refstore.Member, c *message.Codec) {
			message.Text(c, 1, &member.Text)
			message.Int(c, 2, &member.Stamp)
		})
		message.Int(c, 5, &m.Most)
		message.Int(c, 6, &m.Policy)
	})
}

// MergeBytes is about the length of a merge in a request.
func MergeBytes(m refstore.Merge) int {
	const beside = 16
	size := 4*beside + len(m.Family.Name) + len(m.Name)
	for _, member := range m.Members {
		size += beside + len(member.Text)
	}
	return size
}

// MergeReply has an answer for each merge.
type MergeReply []MergeAnswer

// MergeAnswer has the verdict Conflict for a set that is full.
type MergeAnswer struct {
	SwapReply
	Held int
	// PastShare goes with the verdict Full, if that is only for the holder of the set.
	PastShare bool
}

// Fields is the message's schema.
func (r *MergeReply) Fields(c *message.Codec) {
	message.List(c, 1, (*[]MergeAnswer)(r), func(a *MergeAnswer, c *message.Codec) {
		a.Fields(c)
		message.Int(c, 6, &a.Held)
		message.Bool(c, 7, &a.PastShare)
	})
}
