package packfile

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/zlib"
	"encoding/binary"
	"hash/adler32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

func standardDeflate(data []byte, level int) []byte {
	var stream bytes.Buffer
	w, _ := zlib.NewWriterLevel(&stream, level)
	_, _ = w.Write(data)
	_ = w.Close()
	return stream.Bytes()
}

// expectLikeZlib inflates a stream in memory, and as it trickles in, and compares with the standard library.
func expectLikeZlib(t *testing.T, stream []byte) {
	source := bytes.NewReader(stream)
	var want []byte
	r, wantErr := zlib.NewReader(source)
	if wantErr == nil {
		want, wantErr = io.ReadAll(r)
	}
	if len(stream) > 1 && stream[1]&0x20 != 0 {
		wantErr = zlib.ErrDictionary // the standard library allows an empty one, and Git none
	}
	size := int64(len(want))
	got, err := Inflate(stream, size)
	if (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(got, want) {
		t.Fatalf("in memory: %v, and zlib: %v", err, wantErr)
	}
	got = nil
	in := bufio.NewReaderSize(iotest.HalfReader(bytes.NewReader(stream)), 99)
	err = inflateFrom(in, size, nil, func(chunk []byte) error {
		got = append(got, chunk...)
		return nil
	})
	rest, _ := io.ReadAll(in)
	if (err == nil) != (wantErr == nil) || err == nil && (!bytes.Equal(got, want) || len(rest) != source.Len()) {
		t.Fatalf("streamed: %v with %d bytes left, and zlib: %v with %d", err, len(rest), wantErr, source.Len())
	}
	for _, wrong := range []int64{size - 1, size + 1} {
		if _, err := Inflate(stream, wrong); err == nil {
			t.Fatalf("%d bytes pass for %d", size, wrong)
		}
	}
}

// mixture has long and short codes, runs, and matches at every distance.
func mixture(random *rand.Rand, size int) (data []byte) {
	for len(data) < size {
		switch random.IntN(5) {
		case 0:
			data = append(data, prose(random, random.IntN(20))...)
		case 1:
			data = append(data, bytes.Repeat(noise(random.IntN(20)), random.IntN(99))...)
		case 2:
			for range random.IntN(999) {
				data = append(data, byte(random.ExpFloat64()*8))
			}
		default:
			from := max(0, len(data)-random.IntN(historyBytes+9))
			data = append(data, data[from:min(len(data), from+random.IntN(300))]...)
		}
	}
	return data[:size]
}

func TestInflateReadsEveryLevel(t *testing.T) {
	random := seeded()
	for _, size := range []int{0, 1, 2, 17, 300, 5000, windowBytes, 5 * windowBytes} {
		for level := zlib.HuffmanOnly; level <= zlib.BestCompression; level++ {
			expectLikeZlib(t, append(standardDeflate(mixture(random, size), level), "next"...))
		}
	}
}

func TestAdlerIsTheStandardOneEvenWhereItsSumsAreLargest(t *testing.T) {
	for _, data := range [][]byte{bytes.Repeat([]byte{0xff}, 3<<20), noise(3 << 20)} {
		for _, cut := range []int{0, 1, 127, 128, 129, 5553, 1<<20 + 1} {
			if got := adler(1).update(data[:cut]).update(data[cut:]); uint32(got) != adler32.Checksum(data) {
				t.Errorf("cut at %d: got %x", cut, got)
			}
		}
	}
}

// Git's zlib, not Go's, is what a client has, so it must agree about streams that have been tampered with.
func TestGitReadsEveryDamagedStreamThatWeAccept(t *testing.T) {
	var entries [][]byte
	random := seeded()
	for range 100 {
		data := mixture(random, random.IntN(400))
		stream := standardDeflate(data, zlib.DefaultCompression)
		for bit := range 8 * len(stream) {
			damaged := slices.Clone(stream)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := Inflate(damaged, int64(len(data))); err == nil {
				header := AppendHeader(nil, Header{Type: object.TypeBlob, Size: int64(len(data))})
				entries = append(entries, append(header, damaged...))
			}
		}
	}
	if len(entries) == 0 {
		t.Fatal("no damage was harmless, so nothing is tested")
	}
	gittest.New(t).Pipe(packOf(entries...), "index-pack", "--stdin")
}

func FuzzInflateAgreesWithZlib(f *testing.F) {
	for _, size := range []int{0, 9, 99, 999} {
		for _, level := range []int{zlib.HuffmanOnly, zlib.NoCompression, zlib.BestCompression} {
			f.Add(standardDeflate(mixture(seeded(), size), level))
		}
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		expectLikeZlib(t, stream)
		// A mutation nearly always spoils the checksum, which would hide how the rest is judged.
		body := bytes.NewReader(stream[min(2, len(stream)):])
		if data, err := io.ReadAll(flate.NewReader(body)); err == nil {
			unchecked := slices.Clone(stream[:len(stream)-body.Len()])
			expectLikeZlib(t, binary.BigEndian.AppendUint32(unchecked, adler32.Checksum(data)))
		}
	})
}
