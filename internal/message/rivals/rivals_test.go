package rivals

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/message"
	"coppice.dev/coppice/internal/wire"
)

// item and call stand for the server's own types, which every codec must start from and end with.
type item struct {
	name          string
	repo, version uint64
	value         []byte
}

type call struct {
	a, b, c uint64
	items   []item
	payload []byte
}

func (m *call) room() int {
	size := len(m.payload) + 32
	for _, it := range m.items {
		size += len(it.name) + len(it.value) + 24
	}
	return size
}

func positional(m *call) (got call) {
	w := make(wire.Writer, 0, m.room())
	w.Uint(m.a)
	w.Uint(m.b)
	w.Uint(m.c)
	w.Len(len(m.items))
	for _, it := range m.items {
		w.Text(it.name)
		w.Uint(it.repo)
		w.Uint(it.version)
		w.Bytes(it.value)
	}
	w.Fixed(m.payload)
	r := wire.NewReader(w)
	got = call{a: r.Uint(), b: r.Uint(), c: r.Uint(), items: make([]item, r.Len())}
	for i := range got.items {
		got.items[i] = item{r.Text(), r.Uint(), r.Uint(), r.Bytes()}
	}
	got.payload = r.Rest()
	return got
}

func (it *item) fields(c *message.Codec) {
	message.Text(c, 1, &it.name)
	message.Int(c, 2, &it.repo)
	message.Int(c, 3, &it.version)
	message.Bytes(c, 4, &it.value)
}

func (m *call) fields(c *message.Codec) {
	message.Int(c, 1, &m.a)
	message.Int(c, 2, &m.b)
	message.Int(c, 3, &m.c)
	message.List(c, 4, &m.items, (*item).fields)
	message.Bytes(c, 5, &m.payload)
}

func schema(m *call) (got call) {
	message.Decode(message.Append(make([]byte, 0, m.room()), m.fields), got.fields)
	return got
}

func generated(marshal func(*Call) ([]byte, error), unmarshal func(*Call, []byte) error) func(*call) call {
	return func(m *call) call {
		out := &Call{A: m.a, B: m.b, C: m.c, Payload: m.payload, Items: make([]*Item, len(m.items))}
		for i, it := range m.items {
			out.Items[i] = &Item{Name: []byte(it.name), Repo: it.repo, Version: it.version, Value: it.value}
		}
		b, _ := marshal(out)
		in := new(Call)
		unmarshal(in, b)
		got := call{in.A, in.B, in.C, make([]item, len(in.Items)), in.Payload}
		for i, it := range in.Items {
			got.items[i] = item{string(it.Name), it.Repo, it.Version, it.Value}
		}
		return got
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, shape := range []struct {
		name                  string
		items, value, payload int
	}{
		{"refs.read", 2, 300, 0}, {"refs.read-256", 256, 40, 0}, {"refs.swap", 1, 600, 0},
		{"hints.put", 3, 80, 0}, {"packs.put", 0, 0, 20 << 10}, {"push.build", 1, 60, 20 << 10},
	} {
		m := &call{1, 1 << 20, 1 << 40, nil, make([]byte, shape.payload)}
		for range shape.items {
			m.items = append(m.items, item{"refs/heads/agent-1234/work", 1, 1 << 30, make([]byte, shape.value)})
		}
		for _, codec := range []struct {
			name string
			trip func(*call) call
		}{
			{"positional", positional},
			{"protobuf-go", generated(func(m *Call) ([]byte, error) { return proto.Marshal(m) },
				func(m *Call, b []byte) error { return proto.Unmarshal(b, m) })},
			{"vtprotobuf", generated((*Call).MarshalVT, (*Call).UnmarshalVTUnsafe)},
			{"schema", schema},
		} {
			b.Run(shape.name+"/"+codec.name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if got := codec.trip(m); len(got.items) != shape.items || len(got.payload) != shape.payload {
						b.Fatal("lost in transit")
					}
				}
			})
		}
	}
}
