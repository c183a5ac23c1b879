package fsck

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

func loseLast(t *testing.T, c *pushtest.Cluster, l *line.Line) {
	if err := c.Packs.Delete(t.Context(), l.Packs[len(l.Packs)-1].Location); err != nil {
		t.Fatal(err)
	}
}

func TestTheLostPackOfADeletedBranchIsMarkedAndFailsNothing(t *testing.T) {
	c := sample(t)
	l := c.Record(topic).Line
	c.Push(topic, object.ID{}, nil)
	loseLast(t, c, l)
	report := run(t, c)
	pin, err := c.Store.RefDB.Line(t.Context(), c.Repo.ID, l.Name)
	if err != nil || pin.Line.FirstLost() == nil {
		t.Errorf("the pack has no mark: %v", err)
	}
	if !report.OK || report.LostFormerPacks != 1 || len(report.Warnings) != 1 {
		t.Errorf("the report is %+v", report)
	}
}

func TestABranchIsSoundThoughItsLenderAndThatOnesBaseHaveLostTheirEnds(t *testing.T) {
	const lender = "refs/heads/lender"
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	push := func(ref, file string, parents ...object.ID) object.ID {
		tip := client.Commit(pushtest.Files{file: ref}, parents...)
		c.Push(ref, tip, client.Pack(tip, parents...))
		return tip
	}
	root := push(pushtest.Trunk, "a")
	lent := push(lender, "b", root)
	if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Record(lender).Line.Name); err != nil {
		t.Fatal(err)
	}
	push(topic, "c", lent)
	push(lender, "e", lent, push(pushtest.Trunk, "d", root))
	loseLast(t, c, c.Record(lender).Line)
	loseLast(t, c, c.Record(pushtest.Trunk).Line)
	if failed := run(t, c).Failures; len(failed) != 2 || slices.ContainsFunc(failed, func(f Finding) bool { return f.Ref == topic }) {
		t.Errorf("the failures are %+v", failed)
	}
}

// withholding refuses one pack until a time.
type withholding struct {
	packstore.Store
	name  packstore.Name
	until time.Time
}

func (s withholding) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Name == s.name && time.Now().Before(s.until) {
		return nil, packstore.ErrWithheld
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestAWithheldPackIsLostOnlyIfItStaysSo(t *testing.T) {
	for lasts, lost := range map[time.Duration]bool{5 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			c := sample(t)
			packs := withholding{c.Packs, c.Record(topic).Line.Packs[0].Name, time.Now().Add(lasts)}
			report := New(objectdb.NewStore(c.Store.RefDB, packs, 1<<20), nil, c).Check(t.Context(), c.Repo, func(Report) {})
			if marked := c.Record(topic).Line.FirstLost() != nil; marked != lost || report.OK == lost || (report.LostPacks == 1) != lost {
				t.Errorf("withheld for %v, the pack is marked: %t. %+v", lasts, marked, report)
			}
		})
	}
}
