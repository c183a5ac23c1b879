package merge

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/git/object"
)

const (
	// contextLines is how much of a file on each side of a hunk is part of a patch.
	contextLines = 3
	// footprintPaths is how many of a patch's paths make its footprint.
	footprintPaths = 16
)

// PatchID is equal for two changes if their ids from git-patch-id(1) are: if they differ only in white
// space and line numbers. "git rebase" leaves out a commit whose patch upstream has had. The value is not Git's.
type PatchID [sha256.Size]byte

// Footprint is a cheap hash of the paths that change between two trees. Changes with the same PatchID
// have the same footprint. It reads no file, and only the first few folders of a large change.
func Footprint(ctx context.Context, objects Objects, from, to object.ID) (uint64, error) {
	hash, paths := xxhash.New(), 0
	memory := &scratch{Objects: objects}
	defer memory.end(ctx)
	for c, err := range changes(ctx, memory, from, to) {
		if err != nil {
			return 0, err
		}
		c.writeHeader(hash)
		paths++
		if paths == footprintPaths {
			break
		}
	}
	return hash.Sum64(), nil
}

// Patch returns the id of the change between two trees. The .gitattributes files of checkedOut, which
// may be zero, have a say in which files are binary.
func Patch(ctx context.Context, objects Objects, from, to, checkedOut object.ID) (PatchID, error) {
	hash, attributes := sha256.New(), NewAttributes(objects, checkedOut)
	defer attributes.leave(ctx, 0)
	memory := &scratch{Objects: objects}
	defer memory.end(ctx)
	for c, err := range changes(ctx, memory, from, to) {
		if err == nil {
			c.writeHeader(hash)
			err = c.writeBody(ctx, hash, attributes)
		}
		if err != nil {
			return PatchID{}, err
		}
	}
	return PatchID(hash.Sum(nil)), nil
}

func (c change) writeHeader(w io.Writer) {
	fmt.Fprintf(w, "\x00%s\x00", withoutSpace(c.path))
	if c.old.mode != c.new.mode {
		fmt.Fprintf(w, "%o %o\x00", c.old.mode, c.new.mode)
	}
}

// writeBody writes the hunks of a text, and the ids of anything else.
func (c change) writeBody(ctx context.Context, w io.Writer, attributes *Attributes) error {
	memory := &scratch{Objects: attributes.objects}
	defer memory.end(ctx)
	var texts [2][]byte
	for i, e := range []entry{c.old, c.new} {
		var isText bool
		var err error
		if e.mode != object.ModeSubmodule {
			texts[i], isText, err = readBlob(ctx, memory, e.id)
		}
		if isText {
			var isBinary bool
			isBinary, err = attributes.binary(ctx, c.path, texts[i])
			isText = !isBinary
		}
		if err != nil || !isText {
			fmt.Fprint(w, c.old.id, c.new.id)
			return err
		}
	}
	if err := memory.Keep(ctx, comparisonBytes(texts[:]...)); err != nil {
		return err
	}
	var d dictionary
	before, after := d.split(texts[0]), d.split(texts[1])
	differ := newDiffer(len(d.texts))
	hunks := differ.hunks(differ.shortestEdit, before, after)
	if differ.exhausted() {
		fmt.Fprint(w, c.old.id, c.new.id)
	}
	write := func(prefix string, lines []line) {
		for _, l := range lines {
			_, _ = io.WriteString(w, prefix+withoutSpace(d.texts[l])) // a hash does not fail
		}
	}
	written := 0
	for i, h := range hunks {
		write("", before[max(written, h.old.start-contextLines):h.old.start])
		write("-", before[h.old.start:h.old.end])
		write("+", after[h.new.start:h.new.end])
		written = min(len(before), h.old.end+contextLines)
		if i+1 < len(hunks) {
			written = min(written, hunks[i+1].old.start)
		}
		write("", before[h.old.end:written])
	}
	return attributes.objects.Work(ctx, differ.steps+newLineSteps*(len(before)+len(after)))
}

var withoutSpace = strings.NewReplacer(" ", "", "\t", "", "\r", "", "\n", "").Replace
