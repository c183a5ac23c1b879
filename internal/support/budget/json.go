package budget

import (
	"bytes"
	"context"
	"encoding/json"
	"reflect"
	"unicode/utf8"
)

// JSON swells both ways: a control byte is written as six, and the three bytes "{}," are read as a whole struct. Package
// json allocates all of that before its caller sees any. So requests use it through this file, which measures first.
const (
	// elementBytes is the memory of one decoded element or field, in a slice that is copied as it grows.
	elementBytes = 256
	// scalarBytes is the longest that a number can be written.
	scalarBytes = 24
)

// Marshal returns a value as a line of JSON, which counts as kept.
func Marshal(ctx context.Context, value any) ([]byte, error) {
	return MarshalWithin(ctx, value, Keep)
}

// MarshalWithin is Marshal for a caller who counts the result in another way.
func MarshalWithin(ctx context.Context, value any, charge func(context.Context, int64) error) ([]byte, error) {
	length := EncodedBytes(value)
	if err := charge(ctx, length); err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err := While(ctx, 2*length, func() error { // The encoder has a buffer of its own, which doubles as it grows.
		encoder := json.NewEncoder(&text)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	})
	return text.Bytes(), err
}

// Append adds an entry to a list that will be marshalled, and counts it as kept.
func Append[T any](ctx context.Context, list []T, entry T) ([]T, error) {
	if err := Keep(ctx, EncodedBytes(entry)); err != nil {
		return nil, err
	}
	return append(list, entry), nil
}

// Decoder returns a decoder of some JSON, once what that can become counts as kept.
func Decoder(ctx context.Context, text []byte) (*json.Decoder, error) {
	elements, inString := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == ',', c == '[', c == '{':
			elements++
		}
	}
	copies := 3 // The decoder's buffer doubles as it grows, and strings are copied from there.
	if !utf8.Valid(text) {
		copies += 2 // Each bad byte is read as three.
	}
	if err := Keep(ctx, copies*len(text)+elementBytes*elements); err != nil {
		return nil, err
	}
	return json.NewDecoder(bytes.NewReader(text)), nil
}

// EncodedBytes returns about the length of a value as JSON, or more, which is also about its memory.
func EncodedBytes(value any) int64 { return int64(measure(reflect.ValueOf(value))) }

func measure(v reflect.Value) (length int) {
	switch v.Kind() {
	case reflect.String:
		length = measureString(v.String())
	case reflect.Pointer, reflect.Interface:
		return measure(v.Elem())
	case reflect.Slice, reflect.Array:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return 2*v.Len() + len(`"==",`)
		}
		for i := range v.Len() {
			length += measure(v.Index(i))
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			length += measure(key) + measure(value)
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			isWritten := field.IsExported() || field.Anonymous
			if isWritten && field.Tag != `json:"-"` {
				length += max(len(field.Tag), len(field.Name)+len(`"":`)) + measure(value)
			}
		}
		length = max(length, 2*scalarBytes) // A time has no such field.
	default:
		length = scalarBytes
	}
	return length + len("null,")
}

func measureString(text string) int {
	length := len(text)
	for _, c := range text {
		switch c {
		case '"', '\\', '\n', '\r', '\t':
			length++
		case utf8.RuneError, '\u2028', '\u2029':
			length += len("u0000")
		default:
			if c < ' ' {
				length += len("u0000")
			}
		}
	}
	return length
}
