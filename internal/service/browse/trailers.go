package browse

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

var (
	trailerLine = regexp.MustCompile(`^[[:alnum:]-]+[ \t]*:`)
	// notInTitle is what %f leaves out of a file's name.
	notInTitle, dots = regexp.MustCompile(`[^[:alnum:]._]+`), regexp.MustCompile(`\.+`)
)

const scissors = "# ------------------------ >8 ------------------------\n"

func isBlank(line string) bool { return strings.TrimLeft(line, " \t\r\n") == "" }

// fileTitle is %f: a message's first line, as the name of a file.
func fileTitle(message string) string {
	for line := range strings.Lines(message) {
		if !isBlank(line) {
			words := notInTitle.ReplaceAllString(dots.ReplaceAllString(line, "."), "-")
			return strings.TrimRight(strings.TrimPrefix(words, "-"), ".-")
		}
	}
	return ""
}

// trailerBlock is %(trailers), by the rules of Git's trailer.c. It is the last paragraph, unless that is the subject, if all
// its lines are trailers, or if a quarter are and Git wrote one of them.
func trailerBlock(message string) string {
	lines := slices.Collect(strings.Lines(message))
	for len(lines) > 0 && isBlank(lines[0]) {
		lines = lines[1:]
	}
	lines = withoutNotes(lines)
	var trailers, others, indented int
	isGits, hasText := false, false
	for i, line := range slices.Backward(lines) {
		switch {
		case line[0] == '#':
			others, indented = others+indented, 0
		case isBlank(line) && !hasText:
		case isBlank(line):
			others += indented
			if isGits && 3*trailers >= others || trailers > 0 && others == 0 {
				return strings.Join(lines[i+1:], "")
			}
			return ""
		case strings.HasPrefix(line, "Signed-off-by: "), strings.HasPrefix(line, "(cherry picked from commit "):
			trailers, indented, isGits, hasText = trailers+1, 0, true, true
		case trailerLine.MatchString(line):
			trailers, indented, hasText = trailers+1, 0, true
		case isBlank(line[:1]):
			indented, hasText = indented+1, true
		default:
			others, indented, hasText = others+1+indented, 0, true
		}
	}
	return ""
}

// withoutNotes leaves out what follows the scissors, and the comments, empty lines and list of conflicts before that.
func withoutNotes(lines []string) []string {
	if cut := slices.Index(lines, scissors); cut >= 0 {
		lines = lines[:cut]
	}
	from, inConflicts := 0, false // As in Git, the notes cannot begin at the first line.
	for i, line := range lines {
		switch {
		case line[0] == '#', line == "\n", line == "Conflicts:\n":
			inConflicts = inConflicts || line == "Conflicts:\n"
			from = cmp.Or(from, i)
		case inConflicts && line[0] == '\t':
		case from > 0:
			from, inConflicts = 0, false
		}
	}
	return lines[:cmp.Or(from, len(lines))]
}
