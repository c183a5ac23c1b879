// Package synth invents a repository and changes to it. Every object is new and compresses like
// source code, yet a change costs little more than hashing it, and can be made again from its seed.
package synth

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"fmt"
	"hash/adler32"
	"math/rand/v2"
	"sync"
)

const (
	smallestPieceBytes = 128
	pieceSizes         = 10 // each twice the last, up to 64 KiB
	bytesPerSize       = 2 << 20
	vocabularyWords    = 4000
)

// Corpus is text that was compressed beforehand, because deflating each push would cost the generator
// more than the push costs the server. A file is a line of its own and then a few random pieces.
// Pieces are large, so that the server inflates about as many blocks as it would in a real file.
type Corpus struct{ pieces [pieceSizes][]piece }

// piece is text with deflate blocks that refer to nothing outside it and end on a byte boundary.
type piece struct {
	text, deflated []byte
	adler          uint32
}

// NewCorpus writes a corpus that no earlier run has seen.
func NewCorpus() *Corpus {
	words := make([]string, vocabularyWords)
	for i := range words {
		words[i] = word(rand.Uint64())
	}
	var c Corpus
	var writers sync.WaitGroup
	for size := range c.pieces {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			deflater, _ := flate.NewWriter(nil, flate.DefaultCompression) // the level is valid
			for range min(bytesPerSize/(smallestPieceBytes<<size), 1024) {
				text := code(random, words, smallestPieceBytes<<size)
				var deflated bytes.Buffer // which never fails
				deflater.Reset(&deflated)
				_, _ = deflater.Write(text)
				_ = deflater.Flush()
				c.pieces[size] = append(c.pieces[size], piece{text, deflated.Bytes(), adler32.Checksum(text)})
			}
		})
	}
	writers.Wait()
	return &c
}

// word spells out some of the bits of n as two to four syllables.
func word(n uint64) string {
	const consonants, vowels = "bcdfghklmnprstvw", "aeio"
	var letters []byte
	for range 2 + n%3 {
		n >>= 8
		letters = append(letters, consonants[n&15], vowels[n>>4&3])
	}
	return string(letters)
}

// code returns at least size bytes that look enough like a program to compress about threefold.
func code(random *rand.Rand, words []string, size int) []byte {
	shapes := [...]string{
		"func (s *%s) %s(ctx context.Context, %s string) error {\n",
		"\t%s, err := s.%s(ctx, %s)\n\tif err != nil {\n\t\treturn err\n\t}\n",
		"\tfor _, %s := range %s.%s {\n",
		"\t\t%s = append(%[1]s, %s.%s)\n\t}\n",
		"\t// The %s of each %s is kept in its %s.\n",
		"\t%s.%s = %s\n",
		"\treturn %s(%s, %s)\n}\n\n",
	}
	zipf := rand.NewZipf(random, 1.05, 4, uint64(len(words)-1))
	var text []byte
	for len(text) < size {
		text = fmt.Appendf(text, shapes[random.IntN(len(shapes))],
			words[zipf.Uint64()], words[zipf.Uint64()], words[zipf.Uint64()])
	}
	return text
}

// file returns the pieces of a new file that compresses to about size bytes.
func (c *Corpus) file(random *rand.Rand, size int) []piece {
	line := fmt.Appendf(nil, "// %016x%016x\n", random.Uint64(), random.Uint64())
	stored := binary.LittleEndian.AppendUint16([]byte{0}, uint16(len(line)))
	stored = binary.LittleEndian.AppendUint16(stored, ^uint16(len(line)))
	pieces := []piece{{line, append(stored, line...), adler32.Checksum(line)}}
	for i := pieceSizes - 1; i >= 0; {
		if p := c.pick(random, i); len(p.deflated) <= size {
			pieces, size = append(pieces, p), size-len(p.deflated)
		} else {
			i--
		}
	}
	return pieces
}

func (c *Corpus) pick(random *rand.Rand, size int) piece {
	return c.pieces[size][random.IntN(len(c.pieces[size]))]
}

// appendZlib joins pieces into one zlib stream.
func appendZlib(stream []byte, pieces []piece) []byte {
	const modulus = 65521
	stream = append(stream, 0x78, 0x9c)
	a, b := uint64(1), uint64(0) // the halves of Adler-32, which can be joined without the text
	for _, p := range pieces {
		stream = append(stream, p.deflated...)
		b = (b + uint64(p.adler>>16) + uint64(len(p.text))*(a+modulus-1)) % modulus
		a = (a + uint64(p.adler&0xffff) + modulus - 1) % modulus
	}
	stream = append(stream, 0x03, 0x00) // an empty last block
	return binary.BigEndian.AppendUint32(stream, uint32(b<<16|a))
}

// Text returns a new file of the median size, for a client that does its own compressing.
func (c *Corpus) Text() (text []byte) {
	for _, p := range c.file(rand.New(rand.NewPCG(rand.Uint64(), 0)), medianPackBytes) {
		text = append(text, p.text...)
	}
	return text
}
