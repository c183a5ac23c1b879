package message

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"coppice.dev/coppice/internal/git/object"
)

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Int is an int64, a uint64 or an enum. A value that T cannot hold is malformed.
func Int[T integer](c *Codec, n Number, v *T) {
	if !c.decoding && *v != 0 {
		c.out = appendField(c.out, n, protowire.VarintType, uint64(*v))
	}
	if c.at(n, protowire.VarintType) {
		*v = T(c.in.varint)
		if uint64(*v) != c.in.varint {
			c.fail()
		}
		c.advance()
	}
}

// Bool is a bool.
func Bool(c *Codec, n Number, v *bool) {
	if !c.decoding && *v {
		c.out = appendField(c.out, n, protowire.VarintType, 1)
	}
	if c.at(n, protowire.VarintType) {
		*v = c.in.varint != 0
		c.advance()
	}
}

// Text is bytes, held in a string. They need not be UTF-8, as Git's names need not.
func Text[T ~string](c *Codec, n Number, v *T) {
	if !c.decoding && *v != "" {
		c.out = append(AppendHeader(c.out, n, len(*v)), *v...)
	}
	if c.at(n, protowire.BytesType) {
		*v = T(c.in.bytes)
		c.advance()
	}
}

// Bytes is bytes, which alias the input. If there are none, they arrive as nil.
func Bytes(c *Codec, n Number, v *[]byte) {
	if c.decoding || len(*v) > 0 {
		OptionalBytes(c, n, v)
	}
}

// OptionalBytes is Bytes for a field in which nil and empty differ.
func OptionalBytes(c *Codec, n Number, v *[]byte) {
	if !c.decoding && *v != nil {
		c.out = append(AppendHeader(c.out, n, len(*v)), *v...)
	}
	if c.at(n, protowire.BytesType) {
		*v = c.in.bytes
		c.advance()
	}
}

// Fixed is bytes that fill an array, such as a line's id. Any other length is malformed.
func Fixed(c *Codec, n Number, v []byte) {
	if !c.decoding {
		c.out = append(AppendHeader(c.out, n, len(v)), v...)
	}
	if c.at(n, protowire.BytesType) {
		copy(v, c.in.bytes)
		if len(v) != len(c.in.bytes) {
			c.fail()
		}
		c.advance()
	}
}

// ID is the id of an object, in the width of its own format.
func ID(c *Codec, n Number, id *object.ID) {
	if !c.decoding {
		Fixed(c, n, id.Format().Bytes(id))
	}
	if c.at(n, protowire.BytesType) {
		if id.UnmarshalBinary(c.in.bytes) != nil {
			c.fail()
		}
		c.advance()
	}
}

// IDs is a repeated ID.
func IDs(c *Codec, n Number, ids *[]object.ID) {
	List(c, n, ids, func(id *object.ID, c *Codec) { ID(c, 1, id) })
}

// Embed is a message within a message.
func Embed(c *Codec, n Number, fields Fields) {
	if !c.decoding {
		// The length comes first and is known last. One byte is left for it, which is usually enough.
		c.out = AppendHeader(c.out, n, 0)
		start := len(c.out)
		fields(c)
		var room [10]byte
		length := protowire.AppendVarint(room[:0], uint64(len(c.out)-start))
		c.out[start-1] = length[0]
		if len(length) > 1 {
			c.out = slices.Insert(c.out, start, length[1:]...)
		}
	}
	if c.at(n, protowire.BytesType) {
		rest := c.in.rest
		c.decode(c.in.bytes, fields)
		c.in.rest = rest
		c.advance()
	}
}

// Nested is Embed for a schema that is not yet bound to its value.
func Nested[T any](c *Codec, n Number, v *T, schema func(*T, *Codec)) {
	Embed(c, n, func(c *Codec) { schema(v, c) })
}

// List is a repeated message.
func List[T any](c *Codec, n Number, list *[]T, schema func(*T, *Codec)) {
	if !c.decoding {
		for i := range *list {
			Nested(c, n, &(*list)[i], schema)
		}
		return
	}
	count := 0
	for ahead, ok := c.in, true; ok && ahead.number == n; ok = ahead.next() {
		count++
	}
	*list = slices.Grow(*list, count)
	for c.at(n, protowire.BytesType) {
		var zero T
		*list = append(*list, zero)
		Nested(c, n, &(*list)[len(*list)-1], schema)
	}
}
