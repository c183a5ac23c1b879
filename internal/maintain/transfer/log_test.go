package transfer

import (
	"slices"
	"testing"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestALargeArchiveIsSentInPagesThoughItsLastPacksAreMergedMeanwhile(t *testing.T) {
	add := func(l *line.Line, positions int) *line.Line {
		return l.Append(packstore.Location{Name: packstore.NewName(1, 1, 1), Size: pageBytes / 2}, positions)
	}
	archive := &refdb.Record{Key: refstore.Key{Name: "archive"}, Line: &line.Line{}}
	for range 5 {
		archive.Line = add(archive.Line, 10)
	}
	var sent []packstore.Name
	asked := LogListing{Piecemeal: true}
	for pages, isWhole := 0, false; !isWhole; pages++ {
		plan := logPlan{asked: asked}
		if isWhole = plan.addPacks(archive); plan.dueBytes > pageBytes || pages > 3 {
			t.Fatalf("page %d has %d bytes", pages, plan.dueBytes)
		}
		for _, due := range plan.due {
			sent = append(sent, due.Name)
		}
		if asked.Within = plan.Within; pages == 1 { // One that has been sent, and one that has not.
			archive.Line = add(&line.Line{Packs: archive.Line.Packs[:3]}, 21)
		}
	}
	for _, k := range archive.Line.Packs {
		if !slices.Contains(sent, k.Name) {
			t.Errorf("the pack that ends at %d was not sent", k.Last)
		}
	}
}
