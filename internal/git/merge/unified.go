package merge

import (
	"context"
	"fmt"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// maxHeadingBytes is how much of a line Git quotes after the position of a hunk.
const maxHeadingBytes = 80

// maxPatchedLines bounds the lines of two texts that are aligned for a patch. The changes of longer ones are only counted.
const maxPatchedLines = 1 << 20

// Unified is how a file's content changed, as "git diff" prints it.
type Unified struct {
	// Hunks begins with the first "@@".
	Hunks          string
	Added, Deleted int
	// If either of these is set, there are no hunks. Lines are counted all the same in a text of up to MaxBytes.
	Binary, TooLarge bool
}

// Unify compares the two sides of a difference. The attributes say which files are binary.
func Unify(ctx context.Context, objects Objects, attributes *Attributes, d Difference) (u Unified, err error) {
	if d.Old.ID == d.New.ID {
		return u, nil
	}
	memory := &scratch{Objects: objects}
	defer memory.end(ctx)
	var texts [2][]byte
	for i, f := range []File{d.Old, d.New} {
		fits := true
		if f.Mode == object.ModeSubmodule {
			texts[i] = fmt.Appendf(nil, "Subproject commit %s\n", f.ID)
		} else if texts[i], fits, err = readBlob(ctx, memory, f.ID); err != nil {
			return u, err
		}
		if !fits {
			return Unified{TooLarge: true}, nil
		}
		if !(entry{mode: f.Mode}).regular() {
			continue
		}
		if u.Binary, err = attributes.binary(ctx, f.Path, texts[i]); u.Binary || err != nil {
			return u, err
		}
	}
	if u, err = patchOf(ctx, memory, texts); u.TooLarge && err == nil {
		u.Added, u.Deleted, err = countChanges(ctx, memory, texts[0], texts[1])
	}
	return u, err
}

// patchOf returns the hunks between two texts, unless that would cost too much.
func patchOf(ctx context.Context, objects Objects, texts [2][]byte) (u Unified, _ error) {
	if lineCount(texts[0])+lineCount(texts[1]) > maxPatchedLines {
		return Unified{TooLarge: true}, nil
	}
	if err := objects.Keep(ctx, comparisonBytes(texts[:]...)); err != nil {
		return u, err
	}
	var p printer
	p.before, p.after = p.split(texts[0]), p.split(texts[1])
	differ := newDiffer(len(p.texts))
	differ.texts = p.texts
	for hunks := differ.hunks(differ.shortestEdit, p.before, p.after); len(hunks) > 0; {
		count := 1
		for count < len(hunks) && hunks[count].old.start-hunks[count-1].old.end <= 2*contextLines {
			count++
		}
		p.print(hunks[:count], &u)
		hunks = hunks[count:]
	}
	u.Hunks, u.TooLarge = p.out.String(), differ.exhausted()
	return u, objects.Work(ctx, differ.steps+newLineSteps*(len(p.before)+len(p.after)))
}

type printer struct {
	dictionary
	before, after []line
	out           strings.Builder
	// heading is the last line before searched that looks like the start of a function.
	heading  string
	searched int
}

// print writes hunks that are so close that they share their context.
func (p *printer) print(hunks []hunk, counts *Unified) {
	first, last := hunks[0], hunks[len(hunks)-1]
	above, below := min(contextLines, first.old.start), min(contextLines, len(p.before)-last.old.end)
	old := span{first.old.start - above, last.old.end + below}
	for ; p.searched < old.start; p.searched++ {
		if text := p.texts[p.before[p.searched]]; beginsName(text[0]) {
			p.heading = " " + strings.TrimRight(text[:min(len(text), maxHeadingBytes)], blanks)
		}
	}
	fmt.Fprintf(&p.out, "@@ -%v +%v @@%s\n", old, span{first.new.start - above, last.new.end + below}, validPrefix(p.heading))
	done := old.start
	for _, h := range hunks {
		p.write(' ', p.before[done:h.old.start])
		p.write('-', p.before[h.old.start:h.old.end])
		p.write('+', p.after[h.new.start:h.new.end])
		done, counts.Deleted, counts.Added = h.old.end, counts.Deleted+h.old.len(), counts.Added+h.new.len()
	}
	p.write(' ', p.before[done:old.end])
}

func beginsName(c byte) bool {
	isLetter := c|0x20 >= 'a' && c|0x20 <= 'z'
	return isLetter || c == '_' || c == '$'
}

// validPrefix cuts a line at its first byte that is not UTF-8.
func validPrefix(text string) string {
	valid, _, _ := strings.Cut(strings.ToValidUTF8(text, "\n"), "\n")
	return valid
}

func (p *printer) write(mark byte, lines []line) {
	for _, l := range lines {
		p.out.WriteByte(mark)
		p.out.WriteString(p.texts[l])
		if !strings.HasSuffix(p.texts[l], "\n") {
			p.out.WriteString("\n\\ No newline at end of file\n")
		}
	}
}

// String is the position of a hunk.
func (s span) String() string {
	switch s.len() {
	case 0:
		return fmt.Sprint(s.start, ",0")
	case 1:
		return fmt.Sprint(s.start + 1)
	}
	return fmt.Sprint(s.start+1, ",", s.len())
}

// Text returns all that "git diff --full-index" prints for a difference that does not change a file's type.
func (u Unified) Text(d Difference) string {
	var out strings.Builder
	a, b := quotePath("a/"+d.Old.Path), quotePath("b/"+d.New.Path)
	fmt.Fprintf(&out, "diff --git %s %s\n", a, b)
	mode := ""
	switch {
	case d.Old.ID.IsZero():
		a = "/dev/null"
		fmt.Fprintf(&out, "new file mode %o\n", d.New.Mode)
	case d.New.ID.IsZero():
		b = "/dev/null"
		fmt.Fprintf(&out, "deleted file mode %o\n", d.Old.Mode)
	case d.Old.Mode != d.New.Mode:
		fmt.Fprintf(&out, "old mode %o\nnew mode %o\n", d.Old.Mode, d.New.Mode)
	default:
		mode = fmt.Sprintf(" %o", d.New.Mode)
	}
	if d.Old.Path != d.New.Path {
		fmt.Fprintf(&out, "similarity index %d%%\nrename from %s\nrename to %s\n", d.Similarity, quotePath(d.Old.Path), quotePath(d.New.Path))
	}
	if d.Old.ID != d.New.ID {
		fmt.Fprintf(&out, "index %s..%s%s\n", d.Old.ID, d.New.ID, mode)
	}
	if u.Binary {
		fmt.Fprintf(&out, "Binary files %s and %s differ\n", a, b)
	} else if u.Hunks != "" {
		fmt.Fprintf(&out, "--- %s\n+++ %s\n%s", endName(a), endName(b), u.Hunks)
	}
	return out.String()
}

// endName shows patch(1) where a name with a space ends.
func endName(name string) string {
	if strings.Contains(name, " ") {
		return name + "\t"
	}
	return name
}

// quotePath writes a path as a string of C, unless it is plain ASCII.
func quotePath(path string) string {
	const special, letters = "\a\b\t\n\v\f\r\"\\", `abtnvfr"\`
	var quoted []byte
	for _, c := range []byte(path) {
		if at := strings.IndexByte(special, c); at >= 0 {
			quoted = append(quoted, '\\', letters[at])
		} else if c < ' ' || c > '~' {
			quoted = fmt.Appendf(quoted, `\%03o`, c)
		} else {
			quoted = append(quoted, c)
		}
	}
	if len(quoted) == len(path) {
		return path
	}
	return `"` + string(quoted) + `"`
}
