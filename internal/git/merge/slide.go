package merge

// A run is the changed lines, perhaps none, between two unchanged ones. The nth run of one text stands
// against the nth of the other.
type run struct {
	text
	span
}

func (r *run) len() int { return r.span.len() }

func (t text) firstRun() *run {
	r := &run{text: t}
	r.widen()
	return r
}

func (r *run) widen() {
	for r.start > 0 && r.changed[r.start-1] {
		r.start--
	}
	for r.end < len(r.lines) && r.changed[r.end] {
		r.end++
	}
}

func (r *run) next() bool {
	if r.end == len(r.lines) {
		return false
	}
	r.span = span{r.end + 1, r.end + 1}
	r.widen()
	return true
}

func (r *run) previous() {
	r.span = span{r.start - 1, r.start - 1}
	r.widen()
}

// slideUp moves the run by a line if that says the same thing, and joins any run that it meets.
func (r *run) slideUp(other *run) bool {
	if r.start == 0 || r.lines[r.start-1] != r.lines[r.end-1] {
		return false
	}
	r.span = span{r.start - 1, r.end - 1}
	r.changed[r.start], r.changed[r.end] = true, false
	r.widen()
	other.previous()
	return true
}

func (r *run) slideDown(other *run) bool {
	if r.end == len(r.lines) || r.lines[r.start] != r.lines[r.end] {
		return false
	}
	r.changed[r.start], r.changed[r.end] = false, true
	r.span = span{r.start + 1, r.end + 1}
	r.widen()
	return other.next()
}

// slide puts each run of t that could stand in several places where Git would: joined with all that it
// can reach, then at the last place where it faces a change in other, or else at the last place of all.
func (d *differ) slide(t, other text) {
	r, facing := t.firstRun(), other.firstRun()
	for more := true; more && !d.exhausted(); more = r.next() && facing.next() {
		canFace, firstEnd := false, r.end
		for size := 0; r.len() != size && !d.exhausted(); {
			size = r.len()
			for r.slideUp(facing) {
				d.steps += 1 + facing.len()
			}
			firstEnd = r.end
			for canFace = facing.len() > 0; r.slideDown(facing); d.steps += 1 + facing.len() {
				canFace = canFace || facing.len() > 0
			}
		}
		isFree := !canFace && r.end > firstEnd
		if isFree && d.texts != nil {
			d.slideToBestSplit(r, facing, r.end-firstEnd)
		}
		for canFace && facing.len() == 0 {
			canFace = r.slideUp(facing)
		}
	}
}
