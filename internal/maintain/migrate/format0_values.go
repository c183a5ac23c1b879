package migrate

// This turns a shard's values from format 0 into format 1. It spells both layouts out, and calls no encoder of records,
// so that a later change of those cannot alter what it writes.

import (
	"bytes"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wire"
)

// Lengths of fields, and the kinds of record that have a line.
const (
	versionBytes, objectIDBytes, opBytes, lineIDBytes = 8, 20, 8, 12
	liveKind, formerLineKind, archiveKind             = 1, 3, 8
)

func convertShardValue(key, stored []byte) ([]byte, error) {
	body, err := proto.VerifyChecksum(key, stored)
	if err != nil {
		return stored, nil // It is empty, or else damaged, as whoever reads it will find.
	}
	t := &transcoder{in: wire.NewReader(body)}
	if _, isRecord := proto.DecodeKey(key); isRecord {
		t.record()
	} else if bytes.Equal(key, proto.TableKey) {
		t.slotTable()
	}
	t.out.Fixed(t.in.Rest())
	if err := t.in.Err(); err != nil {
		return nil, fmt.Errorf("the value of %q: %w", key, err)
	}
	return proto.AddChecksum(key, t.out), nil
}

// transcoder copies a value field by field, up to the last place where a field is new.
type transcoder struct {
	in  *wire.Reader
	out wire.Writer
}

func (t *transcoder) record() {
	t.bytes(versionBytes + 1) // and the record's format
	kind := t.bytes(1)[0]
	t.bytes(2*objectIDBytes + 1) // tip, peeled, retiring
	t.numbers(1)                 // time
	switch kind {
	case liveKind, formerLineKind:
		t.bytes(t.length() + 1) // pusher, discarded
		t.bytes(t.length() * opBytes)
		t.line()
	case archiveKind:
		t.line()
	}
}

func (t *transcoder) line() {
	t.bytes(lineIDBytes)
	t.numbers(4)           // born, rank, cold, hidden
	t.out.Uint(0)          // mends
	t.out.Uint(0)          // mended
	for range t.length() { // the bases
		t.bytes(t.length() + lineIDBytes)
		t.numbers(3)  // rank, position, covered
		t.out.Uint(0) // mends
	}
}

func (t *transcoder) slotTable() {
	var newestPeer uint64
	for range cluster.Slots {
		t.bytes(1)   // state
		t.numbers(1) // generation
		peer := t.in.Uint()
		t.out.Uint(peer)
		newestPeer = max(newestPeer, peer)
		t.numbers(5)  // the watermarks up to that of tags
		t.out.Uint(0) // mends
		t.numbers(1)  // policy
	}
	var recoveryEpoch uint64
	if t.in.More() {
		recoveryEpoch = t.in.Uint()
	}
	t.out.Uint(recoveryEpoch)
	t.out.Uint(newestPeer)
}

func (t *transcoder) bytes(count int) []byte {
	field := make([]byte, count)
	t.in.Fixed(field)
	t.out.Fixed(field)
	return field
}

func (t *transcoder) numbers(count int) {
	for range count {
		t.out.Uint(t.in.Uint())
	}
}

func (t *transcoder) length() int {
	length := t.in.Len()
	t.out.Len(length)
	return length
}
