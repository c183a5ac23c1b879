package differential

import (
	"bytes"
	"encoding/base64"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A step is one line of a transcript. It names commits by their refs and never by id, since ids depend on dates.
//
//	CLONE git ARGS...             run Git; "git clone ... server: ." replaces the clone
//	CLONE git ARGS... | STEP      the same, with a second step run between its listing and its pack
//	CLONE write PATH SEED BYTES   write a file of random lines
//	CLONE edit PATH SEED          change one line of a file, or add one
//	CLONE land STYLE BRANCH       push HEAD to refs/for/BRANCH, as a rebase, a merge or a squash
//	CLONE land STYLE BRANCH DONE  the same, where DONE and its ancestors have landed or are clean merges
//	clones clock SECONDS          date commits so far from now
//	server probe SEED             ask by id for some objects that refs reach
//	server unlist PREFIXES        unlist some refs, and from now on use the URL that lists them all the same
//	server reclaim                wait until nothing that was dropped is given out
type step struct {
	clone, verb string
	args        []string
	rival       *step
}

// plainURL is a setting that has one command use the plain URL, though some refs are unlisted.
const plainURL = "http.extraHeader=Plain-Url:yes"

func parseStep(line string) step {
	line, rival, raced := strings.Cut(line, " | ")
	words := strings.Fields(line)
	s := step{clone: words[0], verb: words[1], args: words[2:]}
	if raced {
		parsed := parseStep(rival)
		s.rival = &parsed
	}
	return s
}

// command is the name of the Git command, after any "-c NAME=VALUE".
func (s step) command() string {
	args := s.args
	for args[0] == "-c" {
		args = args[2:]
	}
	return args[0]
}

// has reports whether the step has an option, with any value.
func (s step) has(option string) bool {
	return slices.ContainsFunc(s.args, func(arg string) bool { return arg == option || strings.HasPrefix(arg, option+"=") })
}

func (s step) number(i int) int {
	n, _ := strconv.Atoi(s.args[i]) // Zero will do.
	return n
}

// resolve replaces "=date:REV" by the date of a commit in the clone, and "id:REV:" by the id of one on the server.
func (g *game) resolve(st step) step {
	look := func(clone, format, rev string) string {
		return strings.TrimSpace(g.stock.git(clone, time.Now(), "log", "-1", "--format="+format, rev, "--").stdout)
	}
	st.args = slices.Clone(st.args)
	for i, arg := range st.args {
		if option, rev, ok := strings.Cut(arg, "=date:"); ok {
			st.args[i] = option + "=" + look(st.clone, "%cI", rev)
		} else if refspec, ok := strings.CutPrefix(arg, "id:"); ok {
			rev, ref, _ := strings.Cut(refspec, ":")
			st.args[i] = "+" + look(stockRepo, "%H", rev) + ":" + ref
		}
	}
	return st
}

func (s *side) runGit(st step, date time.Time) result {
	if st.command() == "clone" {
		if err := os.RemoveAll(filepath.Join(s.dir, st.clone)); err != nil {
			return result{code: -1, stderr: err.Error()}
		}
	}
	return s.git(st.clone, date, st.args...)
}

// changeFile writes or edits a file. It does nothing where a file is in the way of a folder, or the reverse.
func (s *side) changeFile(st step) {
	path := filepath.Join(s.dir, st.clone, st.args[0])
	random := rand.New(rand.NewPCG(uint64(st.number(1)), 0))
	var text []byte
	if st.verb == "write" {
		for size := st.number(2); len(text) < size; {
			text = append(text, randomLine(random)...)
		}
	} else {
		text, _ = os.ReadFile(path)
		lines := bytes.SplitAfter(text, []byte("\n"))
		at := random.IntN(len(lines))
		text = bytes.Join(slices.Replace(lines, at, at+random.IntN(2), randomLine(random)), nil)
	}
	_ = os.MkdirAll(filepath.Dir(path), 0o755)
	_ = os.WriteFile(path, text, 0o644)
}

func randomLine(random *rand.Rand) []byte {
	var raw [36]byte
	for i := range raw {
		raw[i] = byte(random.Uint32())
	}
	return append(base64.StdEncoding.AppendEncode(nil, raw[:]), '\n')
}
