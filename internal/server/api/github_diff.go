package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/browse"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	diffPageFiles = 300
	// A file is shown without its patch if that is over maxPatchBytes, or would take its page's over maxPagePatchBytes.
	maxPatchBytes, maxPagePatchBytes = 1 << 20, 8 << 20
)

type lineCounts struct {
	Additions int `json:"additions"`
	Deletions int `json:"deletions"`
	Total     int `json:"total"`
}

type changedFile struct {
	SHA          object.ID `json:"sha"`
	Path         string    `json:"filename"`
	PreviousPath string    `json:"previous_filename,omitempty"`
	Status       string    `json:"status"`
	Additions    int       `json:"additions"`
	Deletions    int       `json:"deletions"`
	Changes      int       `json:"changes"`
	BlobURL      *string   `json:"blob_url"`
	RawURL       *string   `json:"raw_url"`
	ContentsURL  string    `json:"contents_url"`
	Patch        string    `json:"patch,omitempty"`
	// Mode, and PreviousMode if that differs, are in octal. GitHub has neither, but a reviewer must see them.
	Mode         string `json:"mode"`
	PreviousMode string `json:"previous_mode,omitempty"`
	// PreviousSHA tells a file that has only moved from one whose change has no patch.
	PreviousSHA object.ID `json:"previous_sha,omitzero"`
}

// commitDiff is a reading of the difference between two commits.
type commitDiff struct {
	*reading
	*browse.Diff
	from, to object.ID
}

// change compares two commits, of which the first may be zero.
func (r *reading) change(ctx context.Context, from, to objectdb.Root) (c commitDiff, _ error) {
	var before browse.Tree
	after, err := r.reveal(ctx, to)
	if err == nil && !from.ID.IsZero() {
		before, err = browse.TreeOf(ctx, from)
	}
	if err != nil {
		return c, err
	}
	diff, err := browse.Compare(ctx, before, after)
	return commitDiff{r, diff, from.ID, to.ID}, err
}

func (c commitDiff) text(ctx context.Context) (plainText, error) {
	if c.media() != "diff" {
		return "", c.refuseMedia("diff")
	}
	text, err := c.Text(ctx)
	return plainText(text), err
}

func (c commitDiff) files(ctx context.Context, differences []merge.Difference) ([]changedFile, error) {
	shown, roomBytes := make([]changedFile, len(differences)), maxPagePatchBytes
	for i, d := range differences {
		lines, err := c.Lines(ctx, d)
		f := c.present(d)
		f.Additions, f.Deletions, f.Changes = lines.Added, lines.Deleted, lines.Added+lines.Deleted
		if len(lines.Hunks) <= min(maxPatchBytes, roomBytes) {
			f.Patch, roomBytes = strings.TrimSuffix(lines.Hunks, "\n"), roomBytes-len(lines.Hunks)
		}
		if err := cmp.Or(err, budget.Keep(ctx, budget.EncodedBytes(f))); err != nil {
			return nil, err
		}
		shown[i] = f
	}
	return shown, nil
}

func (c commitDiff) present(d merge.Difference) changedFile {
	f, commit, shown := d.New, c.to, changedFile{Status: "modified"}
	switch {
	case d.Old.ID.IsZero():
		shown.Status = "added"
	case d.New.ID.IsZero():
		f, commit, shown.Status = d.Old, c.from, "removed"
	case d.Old.Path != d.New.Path:
		shown.Status, shown.PreviousPath = "renamed", d.Old.Path
	case d.ChangesType():
		shown.Status = "changed"
	}
	shown.SHA, shown.Path, shown.ContentsURL = f.ID, f.Path, c.contentsURL(commit.String(), f.Path)
	shown.Mode, shown.PreviousSHA = fmt.Sprintf("%o", uint32(f.Mode)), d.Old.ID
	if d.Old.Mode != f.Mode && !d.Old.ID.IsZero() {
		shown.PreviousMode = fmt.Sprintf("%o", uint32(d.Old.Mode))
	}
	if f.Mode != object.ModeSubmodule {
		shown.BlobURL, shown.RawURL = new(c.pathURL("blob", commit.String(), f.Path)), new(c.rawURL(commit, f.Path))
	}
	return shown
}

// count totals every file, given some that have been counted already, and where those begin. Where more files differ than
// are listed, it gives no total if it cannot count them all in time.
func (c commitDiff) count(ctx context.Context, start int, counted []changedFile) (_ *lineCounts, err error) {
	if !c.FoundAll {
		return nil, nil
	}
	var sum lineCounts
	began := time.Now()
	for i, d := range slices.Concat(c.Files, c.Rest) {
		if i >= len(c.Files) && time.Since(began) > callTimeout/3 {
			return nil, nil
		}
		var lines merge.Unified
		if k := i - start; k >= 0 && k < len(counted) {
			lines.Added, lines.Deleted = counted[k].Additions, counted[k].Deletions
		} else if lines, err = c.Lines(ctx, d); err != nil {
			return nil, err
		}
		sum = lineCounts{sum.Additions + lines.Added, sum.Deletions + lines.Deleted, sum.Total + lines.Added + lines.Deleted}
	}
	return &sum, nil
}
