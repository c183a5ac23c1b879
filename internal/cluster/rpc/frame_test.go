package rpc

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(frame{kind: frameCall, id: 7, timeout: 9, method: "m", body: []byte("body")}.appendTo(nil))
	f.Add(refusal(errBusy).appendTo(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		first, err := readFrame(bufio.NewReader(bytes.NewReader(input)))
		if err != nil {
			return
		}
		decodeError(first.body)
		if len(first.body) == 0 {
			first.body = nil // An empty field is not sent.
		}
		again, err := readFrame(bufio.NewReader(bytes.NewReader(first.appendTo(nil))))
		if err != nil || !reflect.DeepEqual(first, again) {
			t.Fatalf("%+v came back as %+v, %v", first, again, err)
		}
	})
}
