package merge

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// The attributes that bear on a merge.
const (
	attributeMerge = "merge"
	attributeDiff  = "diff"
)

// The states of an attribute that has no value. No value can contain a space.
const (
	unspecified = ""
	set         = " set"
	unset       = " unset"
)

const (
	// Git ignores longer lines.
	maxAttributeLineBytes = 2047
	// compileRatio is the work of turning a byte of a pattern into a matcher.
	compileRatio = 256
	blanks       = " \t\r\n"

	// The memory of a rule and of each of its words, and that of a matcher and of each byte of its pattern.
	ruleBytes, wordBytes       = 80, 16
	matcherBytes, matcherRatio = 2 << 10, 256
)

// Attributes reads the .gitattributes files of a tree, as gitattributes(5) describes them. It
// reads nothing until it is asked.
type Attributes struct {
	objects Objects
	root    object.ID
	// above has the folders above the last path that was asked about, outermost first.
	above  []*folderRules
	macros map[string][]string
}

type folderRules struct {
	path  string
	tree  []byte
	rules []*rule
	// memory has all of these, for as long as the folder is open.
	memory scratch
}

// A rule is one line of a .gitattributes file.
type rule struct {
	pattern     string
	assignments []string
	// forFolders says that the pattern ended in a slash.
	forFolders bool
	// matcher is compiled at the first use, unless the pattern is literal.
	matcher *regexp.Regexp
}

// matches takes a path from the rule's own folder.
func (r *rule) matches(path string) bool {
	if r.matcher != nil {
		return r.matcher.MatchString(bytesAsRunes(path))
	}
	above, found := strings.CutSuffix(path, strings.TrimPrefix(r.pattern, "/"))
	isDeeper := strings.HasSuffix(above, "/") && matchesAtAnyDepth(r.pattern)
	return found && (above == "" || isDeeper)
}

func matchesAtAnyDepth(pattern string) bool {
	return !strings.Contains(pattern, "/")
}

// NewAttributes returns the attributes of a tree.
func NewAttributes(objects Objects, root object.ID) *Attributes {
	return &Attributes{objects: objects, root: root, macros: map[string][]string{"binary": {"-diff", "-merge", "-text"}}}
}

// binary reports whether Git's diff treats a file as binary.
func (a *Attributes) binary(ctx context.Context, path string, data []byte) (bool, error) {
	state, err := a.get(ctx, path, attributeDiff)
	return state == unset || state != set && binary(data), err
}

// get returns the state or the value of one attribute of a file, or of a folder whose path ends in a slash.
func (a *Attributes) get(ctx context.Context, path, name string) (string, error) {
	states, err := a.all(ctx, path)
	return states[name], err
}

// all is get for every attribute. The innermost folder has the first word, and in each the last line.
func (a *Attributes) all(ctx context.Context, path string) (map[string]string, error) {
	if err := a.enter(ctx, strings.TrimSuffix(path, "/")); err != nil {
		return nil, err
	}
	states := map[string]string{}
	for _, folder := range slices.Backward(a.above) {
		for _, r := range slices.Backward(folder.rules) {
			below, isFolder := strings.CutSuffix(path[len(folder.path):], "/")
			work := len(r.pattern) * len(path)
			if r.matcher == nil && strings.ContainsAny(r.pattern, `*?[\`) {
				if err := folder.memory.Keep(ctx, matcherBytes+matcherRatio*len(r.pattern)); err != nil {
					return nil, err
				}
				work += len(r.pattern) * compileRatio
				r.matcher = compilePattern(r.pattern, GlobOptions{})
			}
			if mayApply := isFolder || !r.forFolders; mayApply && r.matches(below) {
				work += pathBytes * a.assign(states, r.assignments)
			}
			if err := a.objects.Work(ctx, work); err != nil {
				return nil, err
			}
		}
	}
	return states, nil
}

// assign gives a state to each attribute that has none yet, expands the macros that it sets, and returns
// how many assignments it read.
func (a *Attributes) assign(states map[string]string, assignments []string) (count int) {
	for stack := slices.Clone(assignments); len(stack) > 0; count++ {
		name, state, hasValue := strings.Cut(stack[len(stack)-1], "=")
		stack = stack[:len(stack)-1]
		switch {
		case strings.HasPrefix(name, "-"):
			name, state = name[1:], unset
		case strings.HasPrefix(name, "!"):
			name, state = name[1:], unspecified
		case !hasValue:
			state = set
		}
		if _, decided := states[name]; !decided {
			states[name] = state
			if state == set {
				stack = append(stack, a.macros[name]...)
			}
		}
	}
	return count
}

// enter opens the folders above a path, and closes the others.
func (a *Attributes) enter(ctx context.Context, path string) error {
	var parent *folderRules
	depth := 0
	for folder := range folders(path) {
		if depth == len(a.above) || a.above[depth].path != folder {
			a.leave(ctx, depth)
			opened, err := a.open(ctx, parent, folder)
			if err != nil {
				return err
			}
			a.above = append(a.above, opened)
		}
		parent, depth = a.above[depth], depth+1
	}
	a.leave(ctx, depth)
	return a.objects.Work(ctx, depth*len(path))
}

// leave closes all but the outermost folders.
func (a *Attributes) leave(ctx context.Context, outermost int) {
	for _, folder := range a.above[outermost:] {
		folder.memory.end(ctx)
	}
	a.above = slices.Delete(a.above, outermost, len(a.above))
}

// open reads the rules of a folder, given those of the folder above it, if there is one.
func (a *Attributes) open(ctx context.Context, parent *folderRules, folder string) (*folderRules, error) {
	id := a.root
	if parent != nil {
		if err := a.objects.Work(ctx, len(parent.tree)); err != nil {
			return nil, err
		}
		id = lookUp(a.root.Format(), parent.tree, baseName(strings.TrimSuffix(folder, "/")), object.TypeTree).id
	}
	f := &folderRules{path: folder, memory: scratch{Objects: a.objects}}
	v, err := readTrees(ctx, &f.memory, folder, [3]object.ID{id})
	f.tree = v.trees[0]
	if file := lookUp(a.root.Format(), f.tree, ".gitattributes", object.TypeBlob); file.regular() {
		var text []byte
		text, err = f.memory.Read(ctx, file.id)
		if err == nil {
			err = a.objects.Work(ctx, 16*len(text))
		}
		if err == nil {
			err = f.memory.Keep(ctx, parsedBytes(text))
		}
		if err == nil {
			f.rules = a.parse(string(text), parent == nil)
		}
	}
	return f, err
}

func lookUp(f object.Format, tree []byte, name string, t object.Type) entry {
	for {
		e, rest, err := f.NextEntry(tree)
		tree = rest
		if err != nil {
			return entry{}
		}
		if string(e.Name) == name && e.Mode.Type() == t {
			return entry{e.Mode.Canonical(), e.ID}
		}
	}
}

var validAssignment = regexp.MustCompile(`^[-!]?[\w.][-\w.]*(=|$)`)

// parsedBytes is the most memory that the rules of a file can take, before any is compiled.
func parsedBytes(text []byte) int {
	sum := len(text) + ruleBytes*(bytes.Count(text, []byte("\n"))+1)
	for _, blank := range []byte(blanks) {
		sum += wordBytes * bytes.Count(text, []byte{blank})
	}
	return sum
}

// parse returns the rules of a file. Only the top folder's may define macros.
func (a *Attributes) parse(text string, top bool) (rules []*rule) {
	for line := range strings.SplitSeq(strings.TrimPrefix(text, "\ufeff"), "\n") {
		pattern, rest := cutPattern(strings.TrimLeft(line, blanks))
		assignments := strings.FieldsFunc(rest, func(c rune) bool { return strings.ContainsRune(blanks, c) })
		macro, isMacro := strings.CutPrefix(pattern, "[attr]")
		switch {
		case pattern == "" || pattern[0] == '!' || len(line) > maxAttributeLineBytes:
		case slices.ContainsFunc(assignments, func(s string) bool { return !validAssignment.MatchString(s) }):
		case !isMacro || macro == "":
			pattern, forFolders := strings.CutSuffix(pattern, "/")
			rules = append(rules, &rule{pattern: pattern, forFolders: forFolders, assignments: assignments})
		case top:
			a.macros[macro] = assignments
		}
	}
	return rules
}

// cutPattern takes the first word of a line, which may be quoted. A comment has none.
func cutPattern(line string) (pattern, rest string) {
	if quoted, err := strconv.QuotedPrefix(line); err == nil && line[0] == '"' {
		pattern, _ = strconv.Unquote(quoted)
		return pattern, line[len(quoted):]
	}
	end := strings.IndexAny(line, blanks)
	if end < 0 || line[0] == '#' {
		return "", ""
	}
	return line[:end], line[end:]
}
