package merge

import "cmp"

// Where a run of changes could stand in several places, "git diff" puts it where its two ends split the text best, as
// judged by indentation and blank lines. A merge does not. These are Git's weights, which were fitted to real diffs.
const (
	maxIndent, maxBlanks, maxSlide = 200, 20, 100

	startOfFilePenalty, endOfFilePenalty = 1, 21
	blankWeight, blankAfterWeight        = -30, 6
	indentWeight                         = 60

	// blankLine is the indentation of a line of white space, and of what lies beyond the text.
	blankLine = -1
)

// The penalties of a split before a line that is indented otherwise than the one before, by whether a blank line is near.
var (
	indentPenalty  = map[bool]int{false: -4, true: 10}
	outdentPenalty = map[bool]int{false: 24, true: 17}
	dedentPenalty  = map[bool]int{false: 23, true: 17}
)

// slideToBestSplit moves a run up from the last place where it can stand, by at most room lines.
func (d *differ) slideToBestSplit(r, facing *run, room int) {
	best, bestIndent, bestPenalty := -1, 0, 0
	for up := min(room, r.len()+1, maxSlide); up >= 0; up-- {
		topIndent, topPenalty := d.scoreSplit(r.lines, r.start-up)
		endIndent, endPenalty := d.scoreSplit(r.lines, r.end-up)
		indent, penalty := topIndent+endIndent, topPenalty+endPenalty
		if best < 0 || indentWeight*cmp.Compare(indent, bestIndent)+penalty <= bestPenalty {
			best, bestIndent, bestPenalty = up, indent, penalty
		}
	}
	for range best {
		r.slideUp(facing)
	}
}

// scoreSplit judges a split just before a line. Less is better.
func (d *differ) scoreSplit(lines []line, at int) (indent, penalty int) {
	before, blanksBefore := d.nextIndent(lines, at-1, -1)
	next, blanksAfter := d.nextIndent(lines, at+1, +1)
	if indent = d.indentAt(lines, at); indent == blankLine {
		indent, blanksAfter = next, blanksAfter+1
	} else {
		blanksAfter = 0
	}
	penalty = blankWeight*(blanksBefore+blanksAfter) + blankAfterWeight*blanksAfter
	if at == 0 {
		penalty += startOfFilePenalty
	}
	if at == len(lines) {
		penalty += endOfFilePenalty
	}
	switch nearBlank := blanksBefore+blanksAfter > 0; {
	case indent == blankLine, before == blankLine, indent == before:
	case indent > before:
		penalty += indentPenalty[nearBlank]
	case next > indent:
		penalty += outdentPenalty[nearBlank]
	default:
		penalty += dedentPenalty[nearBlank]
	}
	return indent, penalty
}

// nextIndent returns the indentation of the first line in some direction that is not blank, and how many are before it.
func (d *differ) nextIndent(lines []line, from, step int) (indent, blanks int) {
	for at := from; at >= 0 && at < len(lines); at += step {
		if indent = d.indentAt(lines, at); indent != blankLine {
			return indent, blanks
		}
		blanks++
		if blanks == maxBlanks {
			return 0, blanks
		}
	}
	return blankLine, blanks
}

func (d *differ) indentAt(lines []line, at int) (columns int) {
	if at == len(lines) {
		return blankLine
	}
	for _, c := range []byte(d.texts[lines[at]]) {
		d.steps++
		switch c {
		case ' ':
			columns++
		case '\t':
			columns += 8 - columns%8
		case '\r', '\n':
		default:
			return columns
		}
		if columns >= maxIndent {
			return maxIndent
		}
	}
	return blankLine
}
