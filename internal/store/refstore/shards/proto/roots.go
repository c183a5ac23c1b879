package proto

import (
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// RootRequest is the body of MethodRoots.
type RootRequest struct{ refstore.RootQuery }

// Fields is the message's schema.
func (r *RootRequest) Fields(c *message.Codec) {
	message.Int(c, 1, &r.Repo)
	message.List(c, 2, &r.Prefixes, func(prefix *[]byte, c *message.Codec) { message.Bytes(c, 1, prefix) })
	message.Bool(c, 3, &r.Trees)
	message.Bool(c, 4, &r.OneEach)
	message.Text(c, 5, &r.Of)
}

func foundFields(found *refstore.FoundRoots, c *message.Codec) {
	message.List(c, 1, &found.Matches, func(m *refstore.Match, c *message.Codec) {
		lineFields(&m.Line, c)
		message.Bytes(c, 3, &m.ID)
	})
	message.List(c, 2, &found.Unread, lineFields)
}

func lineFields(l *refstore.Line, c *message.Codec) {
	message.Text(c, 1, &l.Ref)
	message.Fixed(c, 2, l.ID[:])
}
