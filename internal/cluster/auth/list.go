package auth

import (
	"bytes"
	"encoding/json"
)

// List is a slice whose JSON is an array, or the value alone if there is just one.
type List[T any] []T

// MarshalJSON implements json.Marshaler.
func (l List[T]) MarshalJSON() ([]byte, error) {
	if len(l) == 1 {
		return json.Marshal(l[0])
	}
	return json.Marshal([]T(l))
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *List[T]) UnmarshalJSON(text []byte) error {
	if bytes.HasPrefix(text, []byte("[")) || string(text) == "null" {
		return json.Unmarshal(text, (*[]T)(l))
	}
	*l = make(List[T], 1)
	return json.Unmarshal(text, &(*l)[0])
}
