package merge

// maxOccurrences is how often a line may occur and still anchor a histogram diff.
const maxOccurrences = 64

// histogram pairs the common run that holds the rarest line, then treats each side of it likewise.
func (d *differ) histogram(a, b text) {
	for parts := [][2]text{{a, b}}; len(parts) > 0 && !d.exhausted(); {
		a, b, parts = parts[len(parts)-1][0], parts[len(parts)-1][1], parts[:len(parts)-1]
		switch m, overlap := d.rarestMatch(a.lines, b.lines); {
		case !overlap:
			a.changeAll()
			b.changeAll()
		case m.occurrences > maxOccurrences:
			d.shortestEdit(a, b)
		default:
			parts = append(parts,
				[2]text{a.slice(0, m.a), b.slice(0, m.b)},
				[2]text{a.slice(m.a+m.length, a.len()), b.slice(m.b+m.length, b.len())})
		}
	}
}

// A match is a run of lines that two texts share.
type match struct {
	a, b, length int
	occurrences  int32 // in the old text, of the run's rarest line
}

// rarestMatch also reports whether the texts share any line. Its choice among equally good matches
// decides where hunks fall, so it tries them in Git's order.
func (d *differ) rarestMatch(a, b []line) (best match, overlap bool) {
	next := d.tally(a)
	defer d.forget(a)
	best = match{length: 1, occurrences: maxOccurrences + 1}
	for j := 0; j < len(b) && !d.exhausted(); {
		d.steps++
		count, resume := d.count[b[j]], j+1
		overlap = overlap || count > 0
		if count > 0 && count <= best.occurrences {
			for i := int(d.first[b[j]]); i < len(a); {
				m := d.extend(a, b, i, j)
				if m.length > best.length || m.occurrences < best.occurrences {
					best = m
				}
				for resume = max(resume, m.b+m.length); i < m.a+m.length; {
					i = int(next[i])
				}
			}
		}
		j = resume
	}
	return best, overlap
}

// extend grows the pair of lines i and j into a match.
func (d *differ) extend(a, b []line, i, j int) match {
	for i > 0 && j > 0 && a[i-1] == b[j-1] {
		i, j = i-1, j-1
	}
	m := match{a: i, b: j, occurrences: d.count[a[i]]}
	for ; i < len(a) && j < len(b) && a[i] == b[j]; i, j = i+1, j+1 {
		m.length, m.occurrences = m.length+1, min(m.occurrences, d.count[a[i]])
	}
	d.steps += m.length
	return m
}

// tally fills count and first, and returns where each line occurs next, or len(lines) if nowhere.
func (d *differ) tally(lines []line) (next []int32) {
	d.steps += len(lines)
	next = make([]int32, len(lines))
	for i := len(lines) - 1; i >= 0; i-- {
		l := lines[i]
		next[i] = d.first[l]
		if d.count[l] == 0 {
			next[i] = int32(len(lines))
		}
		d.first[l] = int32(i)
		d.count[l]++
	}
	return next
}

func (d *differ) forget(lines []line) {
	for _, l := range lines {
		d.count[l], d.first[l] = 0, 0
	}
}
