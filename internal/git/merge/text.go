package merge

import (
	"bytes"
	"slices"
	"strings"
)

const (
	// MaxBytes bounds the size of each text.
	MaxBytes = 8 << 20

	// maxSteps bounds the lines compared in one merge, to some tenths of a second.
	maxSteps = 1 << 26
	// newLineSteps is what it costs to enter a line in the dictionary.
	newLineSteps = 32
	// SniffBytes is how far Git looks for the NUL that marks a file as binary.
	SniffBytes = 8000
)

// mergeLines returns base with both ours' and theirs' changes, and how many lines it compared. It aligns
// lines as Git's histogram diff does, so it finds the same conflicts and otherwise the same result. It is
// not ok if the changes conflict and ours are not favoured, or if a text is binary or would pass the bounds above (I7).
func mergeLines(base, ours, theirs []byte, favourOurs bool) (merged []byte, steps int, ok bool) {
	if !mergeable(base) || !mergeable(ours) || !mergeable(theirs) {
		return nil, 0, false
	}
	var d dictionary
	original := d.split(base)
	us, them := side{lines: d.split(ours)}, side{lines: d.split(theirs)}
	differ := newDiffer(len(d.texts))
	us.hunks = differ.hunks(differ.histogram, original, us.lines)
	them.hunks = differ.hunks(differ.histogram, original, them.lines)
	if differ.exhausted() {
		return nil, differ.steps, false
	}
	lines, ok := combine(original, us, them, favourOurs)
	return d.join(lines), differ.steps + newLineSteps*len(d.texts), ok
}

func mergeable(text []byte) bool {
	return len(text) <= MaxBytes && !binary(text)
}

func binary(text []byte) bool { return bytes.IndexByte(text[:min(len(text), SniffBytes)], 0) >= 0 }

// A side is one edit of the base, and how far the merge has come in it.
type side struct {
	lines []line
	hunks []hunk // not yet merged
	shift int    // how many more lines than the base it has before them
}

// absorb takes the next hunk if it overlaps or touches the lines of the base that end at *end.
func (s *side) absorb(end *int) bool {
	if len(s.hunks) == 0 || s.hunks[0].old.start > *end {
		return false
	}
	h := s.hunks[0]
	s.hunks, s.shift, *end = s.hunks[1:], h.new.end-h.old.end, max(*end, h.old.end)
	return true
}

// combine gathers hunks that touch into regions. A region conflicts if both sides changed it, and not
// to the same lines.
func combine(base []line, us, them side, favourOurs bool) (merged []line, ok bool) {
	done := 0
	for len(us.hunks)+len(them.hunks) > 0 {
		start := len(base)
		for _, s := range []side{us, them} {
			if len(s.hunks) > 0 {
				start = min(start, s.hunks[0].old.start)
			}
		}
		end, usBefore, themBefore := start, us, them
		for more := true; more; {
			more = us.absorb(&end) || them.absorb(&end)
		}
		ours := us.lines[start+usBefore.shift : end+us.shift]
		theirs := them.lines[start+themBefore.shift : end+them.shift]
		if len(us.hunks) == len(usBefore.hunks) {
			ours = theirs
		} else if len(them.hunks) < len(themBefore.hunks) && !slices.Equal(ours, theirs) && !favourOurs {
			return nil, false
		}
		merged, done = append(append(merged, base[done:start]...), ours...), end
	}
	return append(merged, base[done:]...), true
}

// A line stands for its text, newline included, so that lines compare as numbers.
type line int32

type dictionary struct {
	lines map[string]line
	texts []string
}

func (d *dictionary) split(text []byte) []line {
	lines := make([]line, 0, 1+bytes.Count(text, []byte("\n")))
	if d.lines == nil {
		d.lines = make(map[string]line, cap(lines))
	}
	for text := range strings.Lines(string(text)) {
		l, known := d.lines[text]
		if !known {
			l = line(len(d.texts))
			d.lines[text], d.texts = l, append(d.texts, text)
		}
		lines = append(lines, l)
	}
	return lines
}

func (d *dictionary) join(lines []line) []byte {
	text := []byte{}
	for _, l := range lines {
		text = append(text, d.texts[l]...)
	}
	return text
}
