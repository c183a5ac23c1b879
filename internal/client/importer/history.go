package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// nearCommits is how far back an old tip is looked for before Git is asked, which takes a process.
const nearCommits = 64

var errMissing = errors.New("the source lacks it")

// History walks the source's commits, and knows which batch brings each. It reads them one by one, since Git's own walk takes
// time by the square of the tips that it is given.
type History struct {
	source  *Source
	process *exec.Cmd
	asked   io.WriteCloser
	answers *bufio.Reader
	// broughtBy has nil for what the server had already.
	broughtBy map[object.ID]*batch
}

// OpenHistory starts a process of Git's, which runs until Close.
func OpenHistory(ctx context.Context, source *Source) (_ *History, err error) {
	h := &History{source: source, broughtBy: map[object.ID]*batch{}}
	h.process = source.command(ctx, nil, "cat-file", "--batch=%(objecttype) %(objectsize)")
	if h.asked, err = h.process.StdinPipe(); err != nil {
		return nil, err
	}
	answers, err := h.process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	h.answers = bufio.NewReader(answers)
	return h, h.process.Start()
}

// Close ends that process.
func (h *History) Close() {
	h.asked.Close()
	_ = h.process.Wait() // A failure has shown as a missing answer.
}

// links returns the parents of a commit, or the target of a tag.
func (h *History) links(id object.ID) (_ []object.ID, isCommit bool, _ error) {
	if _, err := fmt.Fprintln(h.asked, id); err != nil {
		return nil, false, err
	}
	header, err := h.answers.ReadString('\n')
	if err != nil {
		return nil, false, err
	}
	kind, digits, _ := strings.Cut(strings.TrimSpace(header), " ")
	size, err := strconv.Atoi(digits)
	if err != nil {
		return nil, false, errMissing
	}
	data := make([]byte, size+len("\n"))
	if _, err := io.ReadFull(h.answers, data); err != nil {
		return nil, false, err
	}
	switch kind {
	case "commit":
		commit, err := object.ParseCommit(data[:size])
		return commit.Parents, true, err
	case "tag":
		tag, err := object.ParseTag(data[:size])
		return []object.ID{tag.Target}, false, err
	}
	return nil, false, nil
}

// claim gives a batch the commits and tags that a tip reaches and no one has yet. It returns how many those are, and what
// they rest on. With no batch it notes a tip of the server's, which the source may lack.
func (h *History) claim(tip object.ID, b *batch) (commits int, bases []object.ID, _ error) {
	seen := map[object.ID]bool{}
	for next := []object.ID{tip}; len(next) > 0; next = next[1:] {
		id := next[0]
		if seen[id] {
			continue
		}
		seen[id] = true
		if other, taken := h.broughtBy[id]; taken {
			bases = append(bases, id)
			isEarlier := other != nil && other != b
			if isEarlier && b != nil {
				b.after[other] = true
			}
			continue
		}
		links, isCommit, err := h.links(id)
		if errors.Is(err, errMissing) && b == nil {
			continue
		} else if err != nil {
			return 0, nil, fmt.Errorf("reading %s from %s: %w", id, h.source.path, err)
		}
		if isCommit { // Nothing else can be a base, so a tag goes with each ref that reaches it.
			h.broughtBy[id] = b
		}
		next, commits = append(next, links...), commits+1
	}
	return commits, bases, nil
}

// noteLong notes that the server has the history of a few tips, which the source may lack.
func (h *History) noteLong(ctx context.Context, tips ...object.ID) error {
	commits, err := h.source.commits(ctx, tips, nil)
	for _, id := range commits {
		h.broughtBy[id] = nil
	}
	return err
}

// Reaches reports whether a commit is known to descend from another.
func (h *History) Reaches(ctx context.Context, tip, old object.ID) bool {
	at := tip
	for range nearCommits {
		parents, _, err := h.links(at)
		if err != nil || len(parents) == 0 {
			break
		} else if slices.Contains(parents, old) {
			return true
		}
		at = parents[0]
	}
	_, err := h.source.Git(ctx, nil, "", "merge-base", "--is-ancestor", old.String(), tip.String())
	return err == nil
}
