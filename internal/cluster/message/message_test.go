package message_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/cluster/message"
)

// page is a part of etcd's RangeResponse, whose generated code is the oracle.
type page struct {
	term  uint32
	pairs []pair
	more  bool
	count int64
}

type pair struct {
	key   string
	value []byte
}

func (p *page) fields(c *message.Codec) {
	message.Embed(c, 1, func(c *message.Codec) { message.Int(c, 4, &p.term) })
	message.List(c, 2, &p.pairs, (*pair).fields)
	message.Bool(c, 3, &p.more)
	message.Int(c, 4, &p.count)
}

func (p *pair) fields(c *message.Codec) {
	message.Text(c, 1, &p.key)
	message.Bytes(c, 5, &p.value)
}

func TestGeneratedCodeAgrees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ours := page{term: rapid.Uint32().Draw(t, "term"), more: rapid.Bool().Draw(t, "more"), count: rapid.Int64().Draw(t, "count")}
		theirs := &pb.RangeResponse{Header: &pb.ResponseHeader{RaftTerm: uint64(ours.term)}, More: ours.more, Count: ours.count}
		for _, size := range rapid.SliceOf(rapid.IntRange(1, 20000)).Draw(t, "sizes") {
			p := pair{rapid.String().Draw(t, "key"), bytes.Repeat([]byte{byte(size)}, size)}
			ours.pairs = append(ours.pairs, p)
			theirs.Kvs = append(theirs.Kvs, &mvccpb.KeyValue{Key: []byte(p.key), Value: p.value})
		}
		if want, _ := proto.Marshal(theirs); !bytes.Equal(message.Encode(ours.fields), want) {
			t.Fatal("the encodings differ")
		}

		// These are fields that our schema has not heard of.
		theirs.Header.Revision = 7
		for _, kv := range theirs.Kvs {
			kv.Version, kv.Lease = 8, 9
		}
		newer, _ := proto.Marshal(theirs)
		var got page
		if err := message.Decode(newer, got.fields); err != nil || !reflect.DeepEqual(got, ours) {
			t.Fatalf("decoded %+v, %v", got, err)
		}
	})
}

func TestFieldsComeInAnyOrderAmongUnknownOnesOfAnyType(t *testing.T) {
	unknown := protowire.AppendFixed64(protowire.AppendTag(nil, 90, protowire.Fixed64Type), 1)
	unknown = protowire.AppendFixed32(protowire.AppendTag(unknown, 91, protowire.Fixed32Type), 1)
	first, second := page{count: 1, pairs: []pair{{key: "a"}}}, page{term: 2, count: 3, pairs: []pair{{key: "b"}}}
	var got page
	err := message.Decode(slices.Concat(unknown, message.Encode(first.fields), unknown, message.Encode(second.fields)), got.fields)
	if want := (page{term: 2, count: 3, pairs: []pair{{key: "a"}, {key: "b"}}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("decoded %+v, %v", got, err)
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	var id [2]byte
	var p page
	fields := func(c *message.Codec) {
		p.fields(c)
		message.Fixed(c, 5, id[:])
	}
	for name, input := range map[string]string{
		"cut short":        "\x12\x05\x0a",
		"cut short inside": "\x12\x02\x0a\x05\x18\x01",
		"number zero":      "\x00\x00",
		"wrong type":       "\x1a\x00",
		"too large":        "\x0a\x06\x20\x80\x80\x80\x80\x10",
		"short array":      "\x2a\x01a",
		"long array":       "\x2a\x03abc",
	} {
		if err := message.Decode([]byte(input), fields); !errors.Is(err, message.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOptionalBytesTellEmptyFromAbsentAndAliasTheInput(t *testing.T) {
	for _, sent := range [][]byte{nil, {}, {1}} {
		var got []byte
		encoded := message.Encode(func(c *message.Codec) { message.OptionalBytes(c, 1, &sent) })
		message.Decode(encoded, func(c *message.Codec) { message.OptionalBytes(c, 1, &got) })
		if !reflect.DeepEqual(got, sent) || len(got) > 0 && (&got[0] != &encoded[2] || cap(got) != 1) {
			t.Errorf("%#v arrived as %#v", sent, got)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(message.Encode((&page{1, []pair{{"key", []byte("value")}}, true, -1}).fields))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, again page
		if message.Decode(input, first.fields) != nil {
			return
		}
		encoded := message.Encode(first.fields)
		if err := message.Decode(encoded, again.fields); err != nil || !bytes.Equal(message.Encode(again.fields), encoded) {
			t.Fatalf("%+v came back as %+v, %v", first, again, err)
		}
	})
}
