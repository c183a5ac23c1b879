package packstore

import (
	"bytes"
	"errors"
	"testing"
)

func TestIntactBlocksFromTheWrongPlaceFail(t *testing.T) {
	name := NewName(1, 2, 3)
	checksummed := AppendChecksummed(nil, name, 5, make([]byte, BlockBytes))
	if _, err := VerifyBlocks(name, 5, checksummed); err != nil {
		t.Fatal(err)
	}
	if _, err := VerifyBlocks(name, 6, checksummed); !errors.Is(err, ErrDamaged) {
		t.Errorf("under another number: %v", err)
	}
	if _, err := VerifyBlocks(NewName(1, 2, 3), 5, checksummed); !errors.Is(err, ErrDamaged) {
		t.Errorf("under another name: %v", err)
	}
}

func FuzzVerifyBlocks(f *testing.F) {
	f.Add(AppendChecksummed(nil, Name{}, 0, []byte("a block")))
	f.Fuzz(func(t *testing.T, checksummed []byte) {
		blocks, err := VerifyBlocks(Name{}, 0, checksummed)
		if err == nil && !bytes.Equal(AppendChecksummed(nil, Name{}, 0, bytes.Join(blocks, nil)), checksummed) {
			t.Fatal("accepted bytes that AppendChecksummed does not make")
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
