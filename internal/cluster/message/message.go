// Package message encodes what nodes say to each other as protocol buffers, so that a message can gain
// a field while older nodes are still running.
//
// A message's schema is a function that lists its fields, and that one function both encodes and decodes:
//
//	func (r *readRequest) fields(c *message.Codec) {
//		message.Nested(c, 1, &r.name, nameFields) // Name name = 1;
//		message.Int(c, 2, &r.size)                // int64 size = 2;
//	}
//
//	body := message.Encode(req.fields)
//	err := message.Decode(body, req.fields)
//
// So there is no second set of types to copy to and from, and decoded bytes alias the input.
//
// To change a message, add a field with a new number. Never reuse a number or change its type. An older
// node skips the field, and a newer one reads its absence as zero, so zero must mean "as before". What
// an older node must not ignore needs a new method, which that node will refuse.
//
// Decoding never panics, and never allocates more than a constant times its input.
package message

import (
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed reports a message that is cut short, or has a value that its field cannot hold.
var ErrMalformed = errors.New("malformed message")

// Number identifies a field within its message, for ever.
type Number = protowire.Number

// Fields is a schema, bound to one value. It may run several times in one Decode, so it must do nothing
// but list fields. Listing them in order of number makes it run once.
type Fields func(*Codec)

// Codec is an encoding or a decoding in progress.
type Codec struct {
	decoding, failed bool
	out              []byte
	in               cursor
}

var codecs = sync.Pool{New: func() any { return new(Codec) }}

func (c *Codec) release() {
	*c = Codec{}
	codecs.Put(c)
}

// usualBytes is room for most messages. A large payload should be the last field, so that it is copied once.
const usualBytes = 128

// Encode returns a message.
func Encode(fields Fields) []byte { return Append(make([]byte, 0, usualBytes), fields) }

// Append adds fields to a message. Two messages, joined, are one message with the fields of both.
func Append(dst []byte, fields Fields) []byte {
	c := codecs.Get().(*Codec)
	defer c.release()
	c.out = dst
	fields(c)
	return c.out
}

// AppendHeader begins a field of so many bytes, for a caller that will append them in place.
func AppendHeader(dst []byte, n Number, size int) []byte {
	return appendField(dst, n, protowire.BytesType, uint64(size))
}

// appendField appends a tag, and a value or a length.
func appendField(dst []byte, n Number, kind protowire.Type, v uint64) []byte {
	if tag := protowire.EncodeTag(n, kind); tag|v < 0x80 {
		return append(dst, byte(tag), byte(v))
	}
	return protowire.AppendVarint(protowire.AppendTag(dst, n, kind), v)
}

// Decode sets the fields that b has, and leaves the others alone.
func Decode(b []byte, fields Fields) error {
	c := codecs.Get().(*Codec)
	defer c.release()
	c.decoding = true
	c.decode(b, fields)
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// decode offers the input to the schema until none is left. A field that the schema passes over is unknown.
func (c *Codec) decode(b []byte, fields Fields) {
	c.in.rest = b
	for c.advance(); c.in.number != 0; {
		left := len(c.in.rest)
		fields(c)
		if len(c.in.rest) == left {
			c.advance()
		}
	}
}

func (c *Codec) advance() {
	if c.failed || !c.in.next() {
		c.fail()
	}
}

func (c *Codec) fail() { c.failed, c.in = true, cursor{} }

// at reports whether the input is at field n, which must then be of the given type.
func (c *Codec) at(n Number, kind protowire.Type) bool {
	if c.in.number == n && c.in.kind != kind {
		c.fail()
	}
	return c.in.number == n
}

// cursor is one field of the input, and what follows it. At the end, its number is zero.
type cursor struct {
	number Number
	kind   protowire.Type
	varint uint64
	bytes  []byte
	rest   []byte
}

// next moves on by a field, and reports false if that is malformed.
func (in *cursor) next() bool {
	if len(in.rest) == 0 {
		in.number = 0
		return true
	}
	// Most fields have a tag of one byte, and a value or length of one more. That path calls nothing.
	if b := in.rest; len(b) >= 2 && b[0] >= 1<<3 && b[0]|b[1] < 0x80 {
		in.number, in.kind = Number(b[0]>>3), protowire.Type(b[0]&7)
		switch end := 2 + int(b[1]); {
		case in.kind == protowire.VarintType:
			in.varint, in.rest = uint64(b[1]), b[2:]
			return true
		case in.kind == protowire.BytesType && end <= len(b):
			in.bytes, in.rest = b[2:end:end], b[end:]
			return true
		}
	}
	var size int
	if in.number, in.kind, size = protowire.ConsumeTag(in.rest); size < 0 {
		return false
	}
	value := in.rest[size:]
	switch in.kind {
	case protowire.VarintType:
		in.varint, size = protowire.ConsumeVarint(value)
	case protowire.BytesType:
		in.bytes, size = protowire.ConsumeBytes(value)
		in.bytes = slices.Clip(in.bytes)
	default:
		size = protowire.ConsumeFieldValue(in.number, in.kind, value)
	}
	if size < 0 {
		return false
	}
	in.rest = value[size:]
	return true
}
