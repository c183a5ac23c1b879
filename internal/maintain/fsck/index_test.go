package fsck

import (
	"context"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
)

// careless claims to have read every root, and visits none.
type careless struct{ refstore.RootReader }

func (r careless) ReadRoots(_ context.Context, e refstore.Entry, _ uint32, _ func(refstore.Root) error) (uint32, error) {
	_, last, _ := r.LineOf(e)
	return last, nil
}

func TestACommitThatOnlyTheCacheNamesIsReportedAndItsTableBuiltAgain(t *testing.T) {
	c := sample(t)
	tip := c.Record(topic).Tip
	c.Refs.Roots = careless{c.Refs.Roots}
	if err := c.Refs.RebuildTables(t.Context(), 0); err != nil || c.LinesWith(tip) != 0 {
		t.Fatalf("the table is not spoilt (%v)", err)
	}
	c.RunIndexer()
	if report := run(t, c); !report.OK || len(report.Warnings) == 0 || !strings.Contains(report.Warnings[0].Message, "missing from its shard's table") {
		t.Errorf("with no commit in the table, the report is %+v", report)
	}
	if report := run(t, c); len(report.Warnings) > 0 || c.LinesWith(tip) != 1 {
		t.Errorf("the second report is %+v", report)
	}
}
