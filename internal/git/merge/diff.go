package merge

// A span is the lines from start up to end.
type span struct{ start, end int }

func (s span) len() int { return s.end - s.start }

// A hunk replaces lines of the old text with lines of the new.
type hunk struct{ old, new span }

// A text is one side of a diff, or a part of one. Its unchanged lines pair off, in order, with those
// of the other side.
type text struct {
	lines   []line
	changed []bool
}

func newText(lines []line) text { return text{lines, make([]bool, len(lines))} }

func (t text) len() int { return len(t.lines) }

func (t text) slice(start, end int) text { return text{t.lines[start:end], t.changed[start:end]} }

func (t text) changeAll() {
	for i := range t.changed {
		t.changed[i] = true
	}
}

// A differ finds changes until it has taken maxSteps. After that its answers mean nothing.
type differ struct {
	steps int
	// By line: how often it is in the part at hand, and where first. Both are zero between uses.
	count, first []int32
	// texts, if set, has each line, and has changes placed for a reader (indent.go).
	texts []string
}

func newDiffer(distinctLines int) *differ {
	return &differ{count: make([]int32, distinctLines), first: make([]int32, distinctLines)}
}

func (d *differ) exhausted() bool { return d.steps > maxSteps }

// hunks compares two texts with one of the differ's algorithms: histogram or shortestEdit.
func (d *differ) hunks(algorithm func(a, b text), oldLines, newLines []line) (hunks []hunk) {
	a, b := newText(oldLines), newText(newLines)
	algorithm(a, b)
	if d.exhausted() {
		return nil
	}
	d.slide(a, b)
	d.slide(b, a)
	for x, y := a.firstRun(), b.firstRun(); ; {
		if x.len()+y.len() > 0 {
			hunks = append(hunks, hunk{x.span, y.span})
		}
		if !x.next() || !y.next() {
			return hunks
		}
	}
}
