package packfile

import (
	"bytes"
	"slices"
)

const (
	// A rope is worth having while its pieces average pieceBytes, and handling one is as much work as
	// copying that many.
	pieceBytes = 256
	// Even a small object may be in minPieces.
	minPieces = 16
)

// ApplyChain returns what ApplyDelta would, applied to each delta in turn. It composes the deltas, so
// that a long chain of small changes to a large object copies that object once. It tells work of
// each step, as the bytes that could be copied meanwhile.
func ApplyChain(base []byte, deltas [][]byte, work func(bytes int64) error) ([]byte, error) {
	current := ropeOf(base)
	for _, delta := range deltas {
		next, composed := current.apply(delta)
		if !composed { // It is malformed, or would leave too many pieces.
			_, size, _, _ := openDelta(delta)
			if err := work(current.size() + size); err != nil {
				return nil, err
			}
			data, err := ApplyDelta(current.join(), delta)
			if err != nil {
				return nil, err
			}
			next = ropeOf(data)
		}
		if err := work(int64(len(next.pieces)) * pieceBytes); err != nil {
			return nil, err
		}
		current = next
	}
	if err := work(current.size()); err != nil {
		return nil, err
	}
	return bytes.Join(current.pieces, nil), nil
}

// A rope is an object as pieces of a base and of the deltas that led from there.
type rope struct {
	pieces [][]byte
	// ends has the offset in the object at which each piece ends.
	ends []int64
}

func ropeOf(data []byte) (r rope) {
	r.add(data)
	return r
}

func (r *rope) size() int64 {
	if len(r.ends) == 0 {
		return 0
	}
	return r.ends[len(r.ends)-1]
}

func (r *rope) join() []byte {
	if len(r.pieces) == 1 {
		return r.pieces[0]
	}
	return bytes.Join(r.pieces, nil)
}

// add lengthens the last piece if the new one follows it in memory, as the parts of a long copy do.
func (r *rope) add(piece []byte) {
	if len(piece) == 0 {
		return
	}
	if last := len(r.pieces) - 1; last >= 0 {
		before := r.pieces[last]
		if joined := len(before) + len(piece); joined <= cap(before) && &before[:joined][len(before)] == &piece[0] {
			r.pieces[last], r.ends[last] = before[:joined], r.ends[last]+int64(len(piece))
			return
		}
	}
	r.pieces, r.ends = append(r.pieces, piece), append(r.ends, r.size()+int64(len(piece)))
}

// apply returns the rope that a delta makes of this one, and whether it could.
func (r *rope) apply(delta []byte) (next rope, ok bool) {
	baseSize, resultSize, rest, err := openDelta(delta)
	if err != nil || baseSize != r.size() || len(delta) < minDeltaBytes {
		return rope{}, false
	}
	maxPieces := minPieces + int(min(baseSize, resultSize)/pieceBytes)
	for len(rest) > 0 {
		var in instruction
		if in, rest = nextInstruction(rest); !in.fits(baseSize) {
			return rope{}, false
		}
		next.add(in.insert)
		at, _ := slices.BinarySearch(r.ends, in.offset+1)
		for from, to := in.offset, in.offset+in.length; from < to && len(next.pieces) <= maxPieces; at++ {
			start := r.ends[at] - int64(len(r.pieces[at]))
			next.add(r.pieces[at][from-start : min(to, r.ends[at])-start])
			from = r.ends[at]
		}
		if len(next.pieces) > maxPieces {
			return rope{}, false
		}
	}
	return next, next.size() == resultSize
}
