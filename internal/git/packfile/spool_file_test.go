package packfile

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

type memoryOverflow struct {
	bytes.Buffer
	closed bool
}

func (m *memoryOverflow) Range(start, end int64) io.Reader {
	return bytes.NewReader(m.Bytes()[start:end])
}

func (m *memoryOverflow) Close() error {
	m.closed = true
	return nil
}

func TestAHugePackOverflowsAndIsReadFromBothPlaces(t *testing.T) {
	defer func(usual int64) { localBytes = usual }(localBytes)
	localBytes = 1
	var sent bytes.Buffer
	blobs, random := make([][]byte, 5), rand.NewChaCha8([32]byte{})
	w := NewWriter(object.SHA1, &sent, uint32(len(blobs)))
	for i := range blobs {
		blobs[i] = make([]byte, 600<<10)
		random.Read(blobs[i])
		w.Write(AppendWhole(nil, object.TypeBlob, blobs[i]))
	}
	w.Close()

	limits, overflow := DefaultLimits, &memoryOverflow{}
	limits.Overflow = func() Overflow { return overflow }
	p, err := Receive(object.SHA1, bytes.NewReader(sent.Bytes()), limits, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var copied bytes.Buffer
	if err := p.spool.copyTo(&copied, 0, p.end); err != nil || !bytes.Equal(copied.Bytes(), sent.Bytes()[:p.end]) {
		t.Errorf("the copy differs (%v)", err)
	}
	p.Close()
	if overflow.Len() < 1<<20 || !overflow.closed {
		t.Errorf("%d bytes overflowed, and closed is %v", overflow.Len(), overflow.closed)
	}
}

func TestAPackThatIsDamagedAfterItsCheckIsNotCopied(t *testing.T) {
	var sent bytes.Buffer
	blob, dir := make([]byte, 3<<20), t.TempDir()
	rand.NewChaCha8([32]byte{}).Read(blob)
	w := NewWriter(object.SHA1, &sent, 1)
	w.Write(AppendWhole(nil, object.TypeBlob, blob))
	w.Close()
	p, err := Receive(object.SHA1, &sent, DefaultLimits, dir)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	spacetest.DamageScratch(t, dir, 500_000)
	if err := p.spool.copyTo(io.Discard, 0, p.end); err == nil {
		t.Error("damaged bytes were copied")
	}
}
