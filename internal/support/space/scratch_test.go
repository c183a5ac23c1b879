package space

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
)

func TestAScratchFileGivesBackWhatWasWrittenOrAnError(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random := rand.New(source)
		s, err := NewScratch(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		var all []byte
		for range 4 {
			data := make([]byte, []int{1, blockBytes, 1 + random.IntN(3*blockBytes), 1 + random.IntN(20*blockBytes)}[random.IntN(4)])
			_, _ = source.Read(data)
			if _, err := s.Write(data); err != nil {
				t.Fatal(err)
			}
			all = append(all, data...)
			from := random.IntN(len(all))
			got := make([]byte, len(all)-from+1)
			if n, err := s.ReadAt(got, int64(from)); !errors.Is(err, io.EOF) || !bytes.Equal(got[:n], all[from:]) {
				t.Fatalf("seed %d: from %d of %d, it read %d bytes and got %v", seed, from, len(all), n, err)
			}
		}
		if len(all) < 3*blockBytes {
			if err := iotest.TestReader(io.NewSectionReader(s, 0, s.Size()), all); err != nil {
				t.Fatal(err)
			}
		}
		at := random.IntN(len(all))
		if seed%2 == 0 {
			_, err = s.file.WriteAt([]byte{all[at] ^ 1}, int64(at))
		} else {
			err = s.file.Truncate(int64(at))
		}
		var got bytes.Buffer
		if _, read := s.WriteTo(&got); err != nil || !errors.Is(read, ErrDamaged) || !bytes.HasPrefix(all, got.Bytes()) {
			t.Errorf("seed %d: after damage at %d (%v), it gave %d bytes and %v", seed, at, err, got.Len(), read)
		}
		s.Close()
	}
}
