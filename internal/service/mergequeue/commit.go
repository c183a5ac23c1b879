package mergequeue

import (
	"context"
	"fmt"
	"strings"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// commit is a commit with the parts that a copy of it keeps. The zero commit has an empty tree.
type commit struct {
	object.Commit
	id object.ID
	// headers is what precedes the blank line, and message what follows it.
	headers, message string
	// landed are the pushed commits that it says it stands for, if the queue has signed it.
	landed []object.ID
	// retired says that the signature is a retired one.
	retired bool
	// parts are those that its partsHeader lists, likewise.
	parts []object.ID
	// unproven are those of landed for which there is only the word of a retired key.
	unproven []object.ID
}

func (b *batch) commit(ctx context.Context, id object.ID) (commit, error) {
	if id.IsZero() {
		return commit{}, nil
	}
	data, err := b.Read(ctx, id)
	if err != nil {
		return commit{}, err
	}
	c := commit{id: id}
	c.landed, c.retired = objectdb.SignedLanded(b.reader.Repo, data)
	c.Commit, err = object.ParseCommit(data)
	c.headers, c.message, _ = strings.Cut(string(data), "\n\n")
	if len(c.landed) > 0 {
		c.parts, c.unproven = parseParts(c.headers), parseIDs(c.headers, unprovenHeader)
	}
	if c.retired {
		c.unproven = c.landed
	}
	return c, err
}

func (c commit) isMerge() bool { return len(c.Parents) > 1 }

// firstParent is zero if the commit has none.
func (c commit) firstParent() object.ID {
	if len(c.Parents) == 0 {
		return object.ID{}
	}
	return c.Parents[0]
}

// headersWith returns the headers of a copy of the commit, committed now, with another tree and parents. The
// author and the committer's name are kept. Signatures would no longer hold, and are left out.
func (c commit) headersWith(tree object.ID, parents ...object.ID) []byte {
	data := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		data = fmt.Appendf(data, "parent %s\n", parent)
	}
	name := ""
	for header := range strings.SplitSeq(strings.TrimSuffix(c.headers, "\n"), "\n") {
		if !strings.HasPrefix(header, " ") { // otherwise the last header goes on
			name, _, _ = strings.Cut(header, " ")
		}
		switch name {
		case "tree", "parent", "gpgsig", "gpgsig-sha256", "mergetag", objectdb.LandedHeader, partsHeader, unprovenHeader:
		case "committer":
			data = fmt.Appendf(data, "%s %d +0000\n", header[:strings.LastIndexByte(header, '>')+1], clock.Now().Unix())
		default:
			data = append(append(data, header...), '\n')
		}
	}
	return data
}
