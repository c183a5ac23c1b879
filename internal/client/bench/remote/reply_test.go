package remote

import (
	"bytes"
	"errors"
	"testing"
)

func TestOnlySoManyLargeRepliesAreHeldAtOnce(t *testing.T) {
	large, small := bytes.Repeat([]byte("0123456789"), largeReplyBytes/9), []byte("small")
	read := func(body []byte) (*reply, error) {
		r := newReply()
		got, err := r.read(bytes.NewReader(body), false)
		if err == nil && !bytes.Equal(got, body) {
			t.Errorf("%d bytes were read as %d others", len(body), len(got))
		}
		return r, err
	}
	var held []*reply
	for range maxLargeReplies {
		r, err := read(large)
		if err != nil {
			t.Fatal(err)
		}
		held = append(held, r)
	}
	if _, err := read(large); !errors.Is(err, errManyLargeReplies) {
		t.Errorf("one more large reply: %v", err)
	}
	if _, err := read(small); err != nil {
		t.Errorf("a small reply: %v", err)
	}
	for _, r := range held {
		r.release()
	}
	if r, err := read(large); err != nil {
		t.Errorf("a large reply after the others: %v", err)
	} else {
		r.release()
	}
}
