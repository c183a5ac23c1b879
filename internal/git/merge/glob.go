package merge

import (
	"context"
	"fmt"
	"regexp"
	"strings"
)

// GlobOptions are the flags of Git's wildmatch.
type GlobOptions struct {
	// CrossesFolders lets a wildcard match a slash.
	CrossesFolders bool
	// Folded ignores case, given paths that have been through Fold.
	Folded bool
}

// Fold puts the letters of ASCII in lower case. Git folds no others.
func Fold(text string) string {
	folded := []byte(text)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return string(folded)
}

// Glob returns a matcher of whole paths.
func Glob(ctx context.Context, objects Objects, pattern string, o GlobOptions) (func(path string) bool, error) {
	if err := objects.Keep(ctx, matcherBytes+matcherRatio*len(pattern)); err != nil {
		return nil, err
	}
	matcher := compilePattern("/"+pattern, o)
	return func(path string) bool { return matcher.MatchString(bytesAsRunes(path)) }, nil
}

var matchesNothing = regexp.MustCompile(`.^`)

// compilePattern returns a matcher of paths from the pattern's own folder. Being a regular expression,
// it takes linear time however many stars the pattern has. A malformed pattern matches nothing.
func compilePattern(pattern string, o GlobOptions) *regexp.Regexp {
	var expression strings.Builder
	expression.WriteString(`(?s)^`)
	if matchesAtAnyDepth(pattern) {
		expression.WriteString(`(.*/)?`)
	}
	anyByte := `[^/]`
	if o.CrossesFolders {
		anyByte = `.`
	}
	pattern = strings.TrimPrefix(pattern, "/")
	for rest := pattern; rest != ""; {
		beginsName := rest == pattern || pattern[len(pattern)-len(rest)-1] == '/'
		globstar := strings.HasPrefix(rest, "**") && beginsName && !o.CrossesFolders
		piece := rest[:1]
		rest = rest[1:]
		if piece == "*" {
			rest = strings.TrimLeft(rest, "*")
		}
		switch {
		case globstar && rest == "":
			piece = `.*`
		case globstar && rest[0] == '/':
			piece, rest = `(.*/)?`, rest[1:]
		case piece == "*":
			piece = anyByte + `*`
		case piece == "?":
			piece = anyByte
		case piece == "[":
			piece, rest = compileSet(rest, o)
		case piece == `\` && rest == "":
			piece = ""
		case piece == `\`:
			piece, rest = regexp.QuoteMeta(bytesAsRunes(rest[:1])), rest[1:]
		case o.Folded:
			piece = regexp.QuoteMeta(bytesAsRunes(Fold(piece)))
		default:
			piece = regexp.QuoteMeta(bytesAsRunes(piece))
		}
		if piece == "" {
			return matchesNothing
		}
		expression.WriteString(piece)
	}
	if matcher, err := regexp.Compile(expression.String() + "$"); err == nil {
		return matcher
	}
	return matchesNothing
}

// classes has the first and the last byte of each of their ranges.
var classes = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~", "lower": "az",
	"print": " ~", "punct": "!/:@[`{~", "space": "\t\n\r\r  ", "upper": "AZ", "xdigit": "09AFaf",
}

// byteSet has one more place, which ends the last range.
type byteSet [257]bool

// addRanges takes the ends of each. Git folds the case of a range, and not that of a single member.
func (s *byteSet) addRanges(folded bool, ends ...byte) {
	for ; len(ends) > 0; ends = ends[2:] {
		for c := int(ends[0]); c <= int(ends[1]); c++ {
			s[c] = true
			if isUpper := 'A' <= c && c <= 'Z'; isUpper && folded {
				s[c+'a'-'A'] = true
			}
		}
	}
}

// expression is empty if the set is.
func (s *byteSet) expression() string {
	var ranges []byte
	for c, was := 0, false; c < len(s); c, was = c+1, s[c] {
		if s[c] && !was {
			ranges = fmt.Appendf(ranges, `\x%02x-`, c)
		} else if was && !s[c] {
			ranges = fmt.Appendf(ranges, `\x%02x`, c-1)
		}
	}
	if ranges == nil {
		return ""
	}
	return "[" + string(ranges) + "]"
}

// compileSet translates what follows an opening bracket, up to its closing one. The expression is empty if nothing can match.
func compileSet(rest string, o GlobOptions) (expression, after string) {
	isNegated := strings.HasPrefix(rest, "!") || strings.HasPrefix(rest, "^")
	if isNegated {
		rest = rest[1:]
	}
	take := func() (c byte) {
		if len(rest) > 1 && rest[0] == '\\' {
			rest = rest[1:]
		}
		c, rest = rest[0], rest[1:]
		return c
	}
	var members byteSet
	var last byte // It is zero unless it can begin a range.
	for isFirst := true; isFirst || !strings.HasPrefix(rest, "]"); isFirst = false {
		if len(rest) < 2 {
			return "", ""
		}
		name, afterClass, isClass := cutClass(rest)
		switch isRange := rest[0] == '-' && rest[1] != ']'; {
		case isRange && last != 0:
			rest = rest[1:]
			members.addRanges(o.Folded, last, take())
			last = 0
		case !isClass:
			last = take()
			members[last] = true
		case classes[name] == "":
			return "", ""
		default:
			members.addRanges(o.Folded, []byte(classes[name])...)
			last, rest = 0, afterClass
		}
	}
	for c := range 256 {
		members[c] = members[c] != isNegated
	}
	members['/'] = members['/'] && o.CrossesFolders
	return members.expression(), rest[1:]
}

// cutClass takes one such as [:alpha:] off the start of a text.
func cutClass(text string) (name, rest string, found bool) {
	if text, found = strings.CutPrefix(text, "[:"); !found {
		return "", "", false
	}
	name, rest, _ = strings.Cut(text, "]")
	name, found = strings.CutSuffix(name, ":")
	return name, rest, found
}

// bytesAsRunes makes a character of each byte, since Git matches bytes and package regexp matches UTF-8.
func bytesAsRunes(s string) string {
	runes := make([]rune, len(s))
	for i := range len(s) {
		runes[i] = rune(s[i])
	}
	return string(runes)
}
