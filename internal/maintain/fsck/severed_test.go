package fsck

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func pusher(c *pushtest.Cluster, client *pushtest.Client) func(string, ...object.ID) object.ID {
	return func(ref string, parents ...object.ID) object.ID {
		tip := client.Commit(pushtest.Files{"file": fmt.Sprint(ref, parents)}, parents...)
		c.Push(ref, tip, client.Pack(tip, parents...))
		return tip
	}
}

func share(t *testing.T, c *pushtest.Cluster, lender string) {
	if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Record(lender).Line.Name); err != nil {
		t.Fatal(err)
	}
}

func runWithin(t *testing.T, c *pushtest.Cluster, maxReadsPerRef int) Report {
	before := c.Refs.Counts().Reads
	report := run(t, c)
	reads := c.Refs.Counts().Reads - before
	t.Logf("%d reads for %d refs", reads, report.Refs)
	if reads > maxReadsPerRef*int(report.Refs) {
		t.Errorf("that is over %d for each", maxReadsPerRef)
	}
	return report
}

// Each lender begins on the one below, and then merges a push to trunk that a recovery undoes.
func TestAStackOfSeveredLinesIsNotSearchedAgainForEachBorrower(t *testing.T) {
	const lenders, maxReadsPerRef = 7, 200
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	push := pusher(c, client)
	sound := push(pushtest.Trunk)
	kept := c.Record(pushtest.Trunk)
	undone := push(pushtest.Trunk, sound)
	for i := range lenders {
		lender := fmt.Sprint("refs/heads/severed/lender", i)
		sound = push(lender, sound)
		end := push(lender, sound, undone)
		share(t, c, lender)
		push(fmt.Sprint("refs/heads/whole/borrower", i), sound)
		push(fmt.Sprint("refs/heads/severed/borrower", i), end)
	}
	c.Recover(refstore.Entry{Key: kept.Key, Value: kept.Encode()})

	report := runWithin(t, c, maxReadsPerRef)
	if len(report.Failures) != 2*lenders {
		t.Errorf("the failures are %+v", report.Failures)
	}
	for _, f := range report.Failures {
		if !strings.Contains(f.Ref, "severed") || !strings.Contains(f.Message, "too short") {
			t.Errorf("fsck says %+v", f)
		}
	}
}

// One line has merged many, and a recovery undoes the end of the last of those.
func TestASeveredLinesBasesAreNotReadAgainForEachBorrower(t *testing.T) {
	const hub, merged, borrowers, maxReadsPerRef = "refs/heads/hub", 12, 40, 15
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	push := pusher(c, client)
	root := push(pushtest.Trunk)
	var kept refstore.Entry
	var ends []object.ID
	for i := range merged {
		lender := fmt.Sprint("refs/heads/lender", i)
		first := push(lender, root)
		share(t, c, lender)
		kept = refstore.Entry{Key: c.Record(lender).Key, Value: c.Record(lender).Encode()}
		ends = append(ends, push(lender, first))
	}
	sound := push(hub, ends[:merged-1]...)
	push(hub, sound, ends[merged-1])
	share(t, c, hub)
	for i := range borrowers {
		push(fmt.Sprint("refs/heads/whole", i), sound)
	}
	c.Recover(kept)

	if failed := runWithin(t, c, maxReadsPerRef).Failures; len(failed) != 1 || failed[0].Ref != hub {
		t.Errorf("the failures are %+v", failed)
	}
}
