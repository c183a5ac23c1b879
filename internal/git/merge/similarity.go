package merge

import (
	"bytes"
	"context"
	"maps"
	"math/bits"
	"slices"
)

const (
	// fullScore is the score of files that are wholly alike. Git's precision decides which scores tie.
	fullScore = 60000
	// unknownScore is for files of a like size that are too large to compare.
	unknownScore = fullScore + 1

	// A chunk ends with a line, or after chunkBytes. Chunks that fall in one of chunkBuckets count as equal.
	chunkBytes   = 64
	chunkBuckets = 107927

	// The work of looking at a pair, and of sketching each byte.
	pairBytes   = 64
	sketchRatio = 4
	// The memory of a bucket in a sketch, and while the sketch is made.
	bucketBytes, sketchingBytes = 12, 64
)

// A sketch is how many bytes a file has in each bucket of chunks. The similarity of two files is the bytes
// that their sketches share, as a part of the larger file.
type sketch struct {
	size int64
	// buckets is in order. It is nil until the file has been read.
	buckets []bucket
}

type bucket struct {
	number uint32
	// tail is the part of bytes that is a last chunk which nothing ended.
	bytes, tail int32
}

func (b bucket) count(tails bool) int64 {
	if tails {
		return int64(b.bytes)
	}
	return int64(b.bytes - b.tail)
}

// score returns the similarity of two files. It reads them only if their sizes allow a rename.
func (p *pairing) score(ctx context.Context, a, b *candidate, tails bool) (int, error) {
	if err := p.objects.Work(ctx, pairBytes); err != nil || !a.regular() || !b.regular() {
		return 0, err
	}
	for _, c := range []*candidate{a, b} {
		if c.sketch == nil {
			size, err := p.objects.Size(ctx, c.id)
			if err != nil {
				return 0, err
			}
			c.sketch = &sketch{size: size}
		}
	}
	larger := max(a.sketch.size, b.sketch.size)
	switch {
	case min(a.sketch.size, b.sketch.size)*fullScore < larger*renameScore:
		return 0, nil
	case larger > MaxBytes:
		return unknownScore, nil
	}
	for _, c := range []*candidate{a, b} {
		if err := p.read(ctx, c); err != nil {
			return 0, err
		}
	}
	x, y := a.sketch.buckets, b.sketch.buckets
	err := p.objects.Work(ctx, len(x)+len(y))
	var shared int64
	for len(x) > 0 && len(y) > 0 {
		switch {
		case x[0].number < y[0].number:
			x = x[1:]
		case x[0].number > y[0].number:
			y = y[1:]
		default:
			shared += min(x[0].count(tails), y[0].count(tails))
			x, y = x[1:], y[1:]
		}
	}
	return int(shared * fullScore / larger), err
}

// read fills in a file's sketch, unless that has been done.
func (p *pairing) read(ctx context.Context, c *candidate) error {
	if c.sketch.buckets != nil {
		return nil
	}
	memory := scratch{Objects: p.objects}
	defer memory.end(ctx)
	data, err := memory.Read(ctx, c.id)
	mostBuckets := min(len(data)/chunkBytes+bytes.Count(data, []byte("\n"))+1, chunkBuckets)
	if err == nil {
		err = memory.Keep(ctx, len(data)+sketchingBytes*mostBuckets)
	}
	if err == nil && bytes.Contains(data, []byte("\r\n")) { // Text is compared without carriage returns.
		var isBinary bool
		if isBinary, err = p.attributes.binary(ctx, c.path, data); !isBinary {
			data = bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n"))
		}
	}
	if err == nil {
		err = p.objects.Work(ctx, sketchRatio*len(data))
	}
	if err != nil {
		return err
	}
	p.scoredBytes += len(data)
	buckets := map[uint32]bucket{}
	for len(data) > 0 {
		chunk := data[:min(len(data), chunkBytes)]
		if end := bytes.IndexByte(chunk, '\n'); end >= 0 {
			chunk = chunk[:end+1]
		}
		data = data[len(chunk):]
		number := bucketOf(chunk)
		b := bucket{number: number, bytes: buckets[number].bytes + int32(len(chunk))}
		if len(chunk) < chunkBytes && chunk[len(chunk)-1] != '\n' {
			b.tail, p.sawTail = int32(len(chunk)), true
		}
		buckets[number] = b
	}
	if err := p.objects.Keep(ctx, bucketBytes*len(buckets)); err != nil {
		return err
	}
	c.sketch.buckets = make([]bucket, 0, len(buckets))
	for _, number := range slices.Sorted(maps.Keys(buckets)) {
		c.sketch.buckets = append(c.sketch.buckets, buckets[number])
	}
	return nil
}

// bucketOf must collide where Git's hash does: in a file of thousands of lines, collisions add
// several points to a score.
func bucketOf(chunk []byte) uint32 {
	var state uint64
	for _, c := range chunk {
		state = bits.RotateLeft64(state, 7) + uint64(c)<<32
	}
	return (uint32(state>>32) + 0x61*uint32(state)) % chunkBuckets
}
