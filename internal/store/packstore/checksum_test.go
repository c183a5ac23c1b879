package packstore

import (
	"bytes"
	"errors"
	"testing"
)

func TestIntactBlocksFromTheWrongPlaceFail(t *testing.T) {
	name := NewName(1, 2, 3)
	sealed := AppendChecksummed(nil, name, 5, make([]byte, BlockBytes))
	if _, err := Unseal(name, 5, sealed); err != nil {
		t.Fatal(err)
	}
	if _, err := Unseal(name, 6, sealed); !errors.Is(err, ErrDamaged) {
		t.Errorf("under another number: %v", err)
	}
	if _, err := Unseal(NewName(1, 2, 3), 5, sealed); !errors.Is(err, ErrDamaged) {
		t.Errorf("under another name: %v", err)
	}
}

func FuzzUnseal(f *testing.F) {
	f.Add(AppendChecksummed(nil, Name{}, 0, []byte("a block")))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		blocks, err := Unseal(Name{}, 0, sealed)
		if err == nil && !bytes.Equal(AppendChecksummed(nil, Name{}, 0, bytes.Join(blocks, nil)), sealed) {
			t.Fatal("accepted bytes that Seal does not make")
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add(NewName(10, 9, 8).String())
	f.Fuzz(func(t *testing.T, s string) {
		if name, ok := ParseName(s); ok && NameOfKey(name.Key()).String() != s {
			t.Fatalf("%q came back as %v", s, name)
		}
	})
}
