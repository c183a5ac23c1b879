package cache

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

const method rpc.Method = "cache" // request, reply

// maxInlineBytes is the largest request that is answered without waking a goroutine.
const maxInlineBytes = 1 << 10

// request writes some entries, and then reads some sets.
type request struct {
	puts []Entry
	gets []Key
}

func (r *request) fields(c *message.Codec) {
	message.List(c, 1, &r.puts, (*Entry).fields)
	message.List(c, 2, &r.gets, (*Key).fields)
}

func (k *Key) fields(c *message.Codec) {
	message.Int(c, 1, &k.Kind)
	message.Int(c, 2, &k.Repo)
	message.Text(c, 3, &k.Name)
}

func (e *Entry) fields(c *message.Codec) {
	message.Embed(c, 1, e.Key.fields)
	message.Text(c, 2, &e.Member)
	message.Bytes(c, 3, &e.Value)
	message.Bool(c, 4, &e.Removed)
}

// reply has the encoded members of each set that was asked for.
type reply struct {
	sets [][]byte
	// age is how long the node has kept its share.
	age time.Duration
}

func (r *reply) fields(c *message.Codec) {
	message.List(c, 1, &r.sets, func(set *[]byte, c *message.Codec) { message.Bytes(c, 1, set) })
	message.Int(c, 2, &r.age)
}

// Serve keeps a node's share of the cache.
func Serve(calls *rpc.Server) { serveSince(calls, time.Now()) }

func serveSince(calls *rpc.Server, began time.Time) {
	m := NewMemory()
	isSmall := func(body []byte) bool { return len(body) <= maxInlineBytes }
	calls.HandleSomeInline(method, isSmall, func(_ context.Context, body []byte) ([]byte, error) {
		var req request
		if err := message.Decode(body, req.fields); err != nil {
			return nil, err
		}
		m.Post(req.puts...)
		return message.Encode((&reply{m.get(req.gets), time.Since(began)}).fields), nil
	})
}
