package fsck

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/index"
)

func TestACommitThatOnlyAHintNamesIsReportedAndIndexed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := sample(t)
		r, short := c.Record(topic), c.Gateway(c.Refs, c.Packs)
		short.Store.Index = index.NewMemory() // The indexer writes to another.
		short.Store.Index.Put(t.Context(), objectdb.RootHint(c.Repo.ID, r.Tip, r.Line.Name))
		if report := run(t, short); !report.OK || len(report.Warnings) != 2 || !strings.Contains(report.Warnings[0].Message, "missing from the index") {
			t.Errorf("with neither the topic nor the tag indexed, the report is %+v", report)
		}
		time.Sleep(2 * time.Hour)
		if lines, err := short.Store.NewReader(c.Repo).IndexedLines(t.Context(), r.Tip); len(lines) != 1 {
			t.Errorf("the index names the lines %v (%v)", lines, err)
		}
		if report := run(t, short); len(report.Warnings) > 0 {
			t.Errorf("the second report is %+v", report)
		}
	})
}
