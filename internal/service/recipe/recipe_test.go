package recipe

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
)

// shelf is a server, and a pack of random bytes in three extents.
type shelf struct {
	*Server
	t    *testing.T
	pack packstore.Location
	data []byte
}

func newShelf(t *testing.T) *shelf {
	packs := packstore.NewMemory()
	s := &shelf{Server: NewServer(packs, func() []byte { return []byte("key") }, func() time.Duration { return time.Hour }), t: t}
	for _, size := range []int{300_001, 7, 600_000} {
		data := make([]byte, size)
		rand.Read(data)
		w := packs.Create(t.Context(), packstore.NewName(1, 2, 3))
		w.Write(data)
		extent, _ := w.Commit()
		s.data, s.pack.Extents, s.pack.Size = append(s.data, data...), append(s.pack.Extents, extent), s.pack.Size+extent.Size
	}
	return s
}

// write returns a recipe's ticket, and its content, in which a part is a Part and the rest is bytes.
func (s *shelf) write(do func(*Writer)) (ticket string, content []any) {
	var answer bytes.Buffer
	w := s.NewWriter(s.t.Context(), protocol.NewSideband(&answer, protocol.Sideband64K), Order{Flush: func() error { return nil }})
	do(w)
	if err := w.Close(); err != nil {
		s.t.Fatal(err)
	}
	for packets := protocol.NewReader(&answer); ; {
		_, payload, _ := packets.Packet()
		if payload = bytes.Clone(payload); len(payload) == 0 {
			return ticket, content
		} else if payload[0] != Band {
			content = append(content, payload[1:])
		} else if step, _ := ParseStep(payload[1:]); step.Kind == Ticket {
			ticket = step.Ticket
		} else if step.Kind == Stored {
			content = append(content, step.Part)
		}
	}
}

func (s *shelf) open(ticket string, part Part) ([]byte, error) {
	grant, _ := s.Check(ticket)
	var sealed bytes.Buffer
	err := s.Send(s.t.Context(), &sealed, grant, admit.Caller{}, Request([]Part{part}))
	return part.Unseal(sealed.Bytes()), err
}

func TestARecipeStandsForExactlyWhatWasWritten(t *testing.T) {
	s := newShelf(t)
	rapid.Check(t, func(r *rapid.T) {
		var want, got []byte
		ticket, content := s.write(func(w *Writer) {
			var at int64
			for range rapid.IntRange(0, 400).Draw(r, "pieces") {
				if rapid.IntRange(0, 200).Draw(r, "kind") == 77 {
					w.Write([]byte("literal"))
					want = append(want, "literal"...)
				}
				from := min(max(at+rapid.Int64Range(-100, 2000).Draw(r, "gap"), 0), s.pack.Size)
				at = min(from+int64(1)<<rapid.IntRange(0, 19).Draw(r, "size"), s.pack.Size)
				w.Name(s.pack, from, at)
				want = append(want, s.data[from:at]...)
			}
		})
		for _, piece := range content {
			data, _ := piece.([]byte)
			if part, is := piece.(Part); is {
				data, _ = s.open(ticket, part)
			}
			got = append(got, data...)
		}
		if !bytes.Equal(got, want) {
			r.Fatalf("it stands for %d other bytes, and not %d", len(got), len(want))
		}
	})
}

func TestAPartKeepsItsKeyWhenItsExtentJoinsAnotherPack(t *testing.T) {
	s := newShelf(t)
	last := s.pack.Extents[2]
	keys := func(pack packstore.Location, from int64) (keys []Key) {
		_, content := s.write(func(w *Writer) { w.Name(pack, from, pack.Size) })
		for _, piece := range content {
			keys = append(keys, piece.(Part).Key)
		}
		return keys
	}
	alone, merged, later := keys(last, 0), keys(s.pack, s.pack.Size-last.Size), keys(last, 1)
	if !slices.Equal(alone, merged) || !slices.Equal(alone[1:], later[1:]) || alone[0] == later[0] {
		t.Errorf("the keys are %x, %x and %x", alone, merged, later)
	}
}

func TestALinkOpensOnlyAsItIsAndWithARecentTicketOfItsOwnRecipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t)
		name := func(w *Writer) {
			for from := range int64(maxRanges) {
				w.Name(s.pack, from*2000, from*2000+1000)
			}
		}
		ticket, content := s.write(name)
		another, _ := s.write(name)
		part := content[0].(Part)
		if data, err := s.open(ticket, part); err != nil || len(data) != maxRanges*1000 || len(part.Link) > maxLinkBytes {
			t.Fatalf("a link of %d bytes opens %d: %v", len(part.Link), len(data), err)
		}
		if _, err := s.open(another, part); !errors.Is(err, ErrBadLink) {
			t.Errorf("with another recipe's ticket: %v", err)
		}
		for i := range part.Link {
			changed := Part{Link: bytes.Clone(part.Link)}
			changed.Link[i] ^= 1
			if _, err := s.open(ticket, changed); !errors.Is(err, ErrBadLink) {
				t.Errorf("with byte %d changed: %v", i, err)
			}
		}
		for _, given := range []string{ticket, "", "!", ticket[:len(ticket)-4]} {
			if _, ok := s.Check(given); ok != (given == ticket) {
				t.Errorf("%q was taken: %v", given, ok)
			}
		}
		time.Sleep(ticketLife + time.Second)
		if _, ok := s.Check(ticket); ok {
			t.Error("an old ticket was taken")
		}
	})
}

func FuzzParseStep(f *testing.F) {
	f.Add(Step{Kind: Start, ChecksumBytes: 20, StaysOpen: true}.encode())
	f.Add(Step{Kind: Ticket, Ticket: "ticket"}.encode())
	f.Add(Step{Kind: Stored, Part: Part{Key{1}, 600, []byte("link")}}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		step, err := ParseStep(payload)
		if again, _ := ParseStep(step.encode()); err == nil && (!reflect.DeepEqual(step, again) || step.Part.Bytes > maxPartBytes) {
			t.Errorf("%+v became %+v", step, again)
		}
	})
}

func TestOpenRecipesAreBoundedInNumberAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, idle := newShelf(t), false
		begin := func(credential string) *Writer {
			return s.NewWriter(t.Context(), protocol.NewSideband(io.Discard, protocol.Sideband64K), Order{
				Caller: admit.Caller{Credential: credential}, ContentBytes: ShortBytes + 1,
				Flush: func() error { return nil }, Idle: func() { idle = true },
			})
		}
		var last *Writer
		for range maxOpenPerCaller {
			last = begin("greedy")
		}
		if last == nil || begin("greedy") != nil || begin("other") == nil {
			t.Fatal("the bound is not each credential's")
		}
		began := time.Now()
		err := last.Close()
		if took := time.Since(began); !errors.Is(err, errTooSlow) || !idle || took < time.Duration(ShortBytes>>10)*time.Second {
			t.Errorf("it ended after %v, idle %v: %v", took, idle, err)
		}
		last.Release()
		if begin("greedy") == nil {
			t.Error("its place was not given back")
		}
	})
}
