package rules

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	trunk        = "refs/heads/main"
	maxFileBytes = 2048
	deniedPaths  = "ci/**"
	ticket       = `^T-[0-9]+`
)

var (
	fakeToken = regexp.MustCompile(`ghp_[A-Za-z0-9]{36}`)
	// standsFor finds the header in which a commit of the queue's names those that it was made from.
	standsFor = regexp.MustCompile(`\ncoppice-landed .*`)
)

// update is one move of a ref, as the slow judge sees it. An id is empty where there is no commit.
type update struct {
	ref, old, new, trunk string
	// toMerge says that the queue is to merge the new commit. If that is what the queue made, mergedFrom is what was pushed.
	toMerge    bool
	mergedFrom string
}

// breaks is the slow judge, which has only stock Git to go by. It reports whether an update breaks a rule, supposing that this binds it.
func (g *game) breaks(r rule, u update) bool {
	if u.new == "" || u.new == u.old {
		return false
	}
	if r.kind == "service" { // It refuses what the rule on paths would, and must be shown whatever the queue changes.
		if r.kind = "paths"; u.mergedFrom != "" {
			shown := g.pathsOf(u.mergedFrom, u.old, "-c")
			return slices.ContainsFunc(g.pathsOf(u.new, u.old, "--diff-merges=first-parent"), func(path string) bool { return !slices.Contains(shown, path) })
		}
	}
	// "rev-list NEW ^OLD" goes by dates, and lists too much where a commit is older than its parent, as the queue's make them here.
	known := g.git.Run(append([]string{"rev-list", u.trunk}, strings.Fields(u.old)...)...)
	for commit := range strings.FieldsSeq(g.git.Run("rev-list", u.new)) {
		if !strings.Contains(known, commit) && g.commitBreaks(r, commit, u.mergedFrom != "" && u.ref == trunk) {
			return true
		}
	}
	return r.kind == "paths" && !u.toMerge && g.bringsBack(u)
}

// pathsOf lists what each commit changes that a tip has and another lacks.
func (g *game) pathsOf(tip, other, ofMerges string) (paths []string) {
	known := g.git.Run("rev-list", other)
	for commit := range strings.FieldsSeq(g.git.Run("rev-list", tip)) {
		if !strings.Contains(known, commit) {
			paths = append(paths, strings.Fields(g.git.Run("diff-tree", "-r", ofMerges, "--no-commit-id", "--name-only", commit))...)
		}
	}
	return paths
}

func (g *game) commitBreaks(r rule, commit string, mergedOntoTrunk bool) bool {
	switch r.kind {
	case "paths":
		return g.git.Run("diff-tree", "-r", "-c", "--root", "--no-commit-id", "--name-only", commit, "--", ":(glob)"+deniedPaths) != ""
	case "size", "secrets":
		return g.filesBreak(r, commit) || r.kind == "secrets" && fakeToken.MatchString(g.git.Run("cat-file", "commit", commit))
	}
	text := g.git.Run("cat-file", "commit", commit)
	if isQueuesMerge := strings.Count(text, "\nparent ") == 2 && standsFor.MatchString(text); isQueuesMerge || mergedOntoTrunk {
		return false
	}
	if r.kind == "message" {
		return !regexp.MustCompile(ticket).MatchString(g.git.Run("log", "-1", "--format=%B", commit))
	}
	_, err := g.git.Try(nil, "verify-commit", commit)
	return err != nil
}

// filesBreak looks at the files that a commit has and none of its parents do, unless it has only moved them.
func (g *game) filesBreak(r rule, commit string) bool {
	var versions [][]string // of each path: in each parent, and then in the commit
	var earlier []string
	for line := range strings.Lines(g.git.Run("diff-tree", "-r", "-c", "--root", "--no-commit-id", "--raw", commit)) {
		fields := strings.Fields(line)
		n := 1 + strings.Count(fields[0], ":")
		versions = append(versions, fields[n:2*n])
	}
	for line := range strings.Lines(g.git.Run("diff-tree", "-r", "-m", "--no-commit-id", "--raw", commit)) {
		earlier = append(earlier, strings.Fields(line)[2])
	}
	content := func(blob string) string {
		if strings.Trim(blob, "0") == "" {
			return ""
		}
		return string(g.git.Pipe(nil, "cat-file", "blob", blob))
	}
	for _, ids := range versions {
		last := len(ids) - 1
		if slices.Contains(earlier, ids[last]) {
			continue
		}
		now := content(ids[last])
		if r.kind == "size" && len(now) > maxFileBytes {
			return true
		}
		for _, token := range fakeToken.FindAllString(now, -1) {
			if r.kind == "secrets" && !slices.ContainsFunc(ids[:last], func(id string) bool { return strings.Contains(content(id), token) }) {
				return true
			}
		}
	}
	return false
}

// bringsBack reports whether a denied path differs both from the old tip and from the newest commits of trunk that the new one reaches.
func (g *game) bringsBack(u update) bool {
	before := strings.Fields(u.old)
	if u.ref != trunk {
		bases, _ := g.git.Try(nil, "merge-base", "--all", u.new, u.trunk) // There may be none.
		before = append(before, strings.Fields(string(bases))...)
	}
	differs := map[string]int{}
	for _, commit := range before {
		for path := range strings.FieldsSeq(g.git.Run("diff-tree", "-r", "--name-only", commit, u.new, "--", ":(glob)"+deniedPaths)) {
			if differs[path]++; differs[path] == len(before) {
				return true
			}
		}
	}
	return false
}

// squashMessage quotes each commit of a change that the branch has neither itself nor as a copy. That includes trunk's.
func (g *game) squashMessage(u update) (message string) {
	landed := g.git.Run("rev-list", u.old) + strings.Join(standsFor.FindAllString(g.git.Run("rev-list", "--header", u.old), -1), "")
	for commit := range strings.FieldsSeq(g.git.Run("rev-list", "--topo-order", "--reverse", u.new)) {
		if !strings.Contains(landed, commit) {
			message += g.git.Run("log", "-1", "--format=%B", commit) + "\n\n"
		}
	}
	return message
}

// rule is one that the game has added.
type rule struct {
	kind, refs, except string
	logOnly            bool
}

func (r rule) binds(ref, credential string) bool {
	prefix, isGlob := strings.CutSuffix(r.refs, "*")
	covers := r.refs == "" || r.refs == ref || isGlob && strings.HasPrefix(ref, prefix)
	return covers && r.except != credential && !r.logOnly
}

// flags spells a rule in one of several ways that mean the same here.
func (g *game) flags(r rule) []string {
	g.counts["rules"]++
	turn := g.counts["rules"]
	flags := append(map[string][]string{
		"size": {"--max-file-size=" + strconv.Itoa(maxFileBytes)}, "secrets": {"--secrets"},
		"paths":   {"--deny-path=" + []string{"**/ci", deniedPaths, "c*", "ci/*"}[turn%4]},
		"message": {"--message=" + ticket}, "signed": {"--signed-by=" + filepath.Join(g.keys, "signers")},
		"service": {"--ask=" + g.service, "--secret=s"},
	}[r.kind], "--log-only="+strconv.FormatBool(r.logOnly))
	if r.refs != "" {
		flags = append(flags, "--refs="+r.refs+[]string{"", ",unused/*"}[turn%2])
	}
	if r.except != "" {
		flags = append(flags, "--except="+r.except)
	}
	return flags
}
