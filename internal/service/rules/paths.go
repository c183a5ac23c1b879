package rules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bmatcuk/doublestar/v4"

	"coppice.dev/coppice/internal/git/object"
)

// checkGlobs refuses a glob that cannot be applied.
func checkGlobs(globs []string) error {
	for _, glob := range globs {
		if !doublestar.ValidatePattern(glob) {
			return fmt.Errorf("%.100q is not a valid glob", glob)
		}
		for part := range strings.SplitSeq(trimGlob(glob), "/") {
			if part == "" || part == "." || part == ".." {
				return fmt.Errorf("%.100q matches no path; write it from the top of the repository, such as .github/**", glob)
			}
			if part != "**" && strings.Contains(part, "**") {
				return fmt.Errorf("in %.100q, ** must stand alone between slashes, as in ci/**/*.yml", glob)
			}
		}
	}
	return nil
}

var escapedWildcard = regexp.MustCompile(`\\[][{}*?\\,!^-]`)

var inBraces = regexp.MustCompile(`\{.*\}`)

// CheckTyping refuses a glob that looks right and protects nothing. A stored one still judges, as far as it goes.
func CheckTyping(globs []string) error {
	isUnseen := func(r rune) bool { return unicode.IsControl(r) || r == '\uFEFF' }
	for _, glob := range globs {
		switch inner := trimGlob(glob); {
		case strings.ContainsFunc(glob, isUnseen) || strings.TrimSpace(inner) != inner:
			return fmt.Errorf("%.100q has a control character, or a blank at one end; if the path does too, write ? for that", glob)
		case strings.Contains(escapedWildcard.ReplaceAllString(glob, ""), `\`):
			return fmt.Errorf("in %.100q, a backslash escapes no wildcard; write / between folders", glob)
		case strings.Contains(inBraces.ReplaceAllString(escapedWildcard.ReplaceAllString(glob, ""), ""), ","):
			return fmt.Errorf("%.100q is one path with a comma in it; give each path by itself, or write ? for the comma", glob)
		}
	}
	return nil
}

func trimGlob(glob string) string { return strings.Trim(glob, "/") }

// deniedPath is one glob of a rule, as patterns for doublestar.
type deniedPath struct {
	glob string
	// within match what it names, and all that is in those. Above match the folders that lead there.
	within, above []string
}

// asText are the sets of wildcards that a glob may mean as text, since the folders of web frameworks and templates have them in their names.
var asText = []*strings.Replacer{escaping(""), escaping("[]"), escaping("{}"), escaping("[]{}"), escaping(`[]{}\`)}

func escaping(wildcards string) *strings.Replacer {
	var pairs []string
	for _, c := range wildcards {
		pairs = append(pairs, string(c), `\`+string(c))
	}
	return strings.NewReplacer(pairs...)
}

func parseGlob(glob string) (d deniedPath) {
	add := func(to *[]string, pattern string) {
		if !slices.Contains(*to, pattern) && doublestar.ValidatePattern(pattern) {
			*to = append(*to, pattern)
		}
	}
	d.glob = glob
	for _, escape := range asText {
		pattern := escape.Replace(trimGlob(glob))
		add(&d.within, pattern)
		add(&d.within, pattern+"/**")
		for i, c := range pattern {
			if c == '/' && !strings.HasSuffix(pattern[:i], "**") { // That would deny every link.
				add(&d.above, closeBraces(pattern[:i]))
			}
		}
	}
	return d
}

// closeBraces makes a pattern of the beginning of one. If that ends within braces, only their last alternative leads on.
func closeBraces(beginning string) string {
	var kept []byte
	var open []int // where each brace that is still open stands in kept
	var last []int // and where its last alternative begins
	for i := 0; i < len(beginning); i++ {
		c := beginning[i]
		kept = append(kept, c)
		switch {
		case c == '\\' && i+1 < len(beginning):
			i++
			kept = append(kept, beginning[i])
		case c == '{':
			open, last = append(open, len(kept)-1), append(last, len(kept))
		case c == ',' && len(open) > 0:
			last[len(last)-1] = len(kept)
		case c == '}' && len(open) > 0:
			open, last = open[:len(open)-1], last[:len(last)-1]
		}
	}
	for i, at := range slices.Backward(open) {
		kept = slices.Delete(kept, at, last[i])
	}
	return string(kept)
}

// denies reports whether the glob covers a change. As in Git's pathspecs, a folder covers all that is in it.
// A link or a submodule in place of a folder above the glob is covered too, since a checkout would find files through it.
func (d deniedPath) denies(c *change) bool {
	leadsElsewhere := c.mode.IsSymlink() || c.mode != 0 && c.mode.Type() == object.TypeCommit
	return matchesAny(d.within, c.path) || leadsElsewhere && matchesAny(d.above, c.path)
}

func matchesAny(patterns []string, path string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return doublestar.MatchUnvalidated(pattern, path) })
}

// fault says what is wrong with a change that the glob denies.
func (d deniedPath) fault(c *change) string {
	if matchesAny(d.within, c.path) {
		return fmt.Sprintf("changes %q, and %.200q may not change", shown(c.path), d.glob)
	}
	return fmt.Sprintf("puts a link or a submodule at %q, through which a checkout could find other files at %.200q", shown(c.path), d.glob)
}
