package workload

import (
	"context"
	"time"

	"coppice.dev/coppice/test/faults/record"
)

// AnyURL returns that of one of the nodes that clients go to.
func (l *Load) AnyURL() string { return l.elsewhere().node.url }

// RecordBackup lists a repository that was restored from a backup of the load's own. The judge takes that for a listing of
// the original, which lasted as long as the backup did.
func (l *Load) RecordBackup(ctx context.Context, restored string, start, end time.Duration) error {
	config := l.Config
	config.Repo, config.URLs = restored, []string{l.AnyURL()}
	c := New(config).elsewhere()
	defer c.http.CloseIdleConnections()
	for _, prefix := range []string{l.branches.prefix, l.tags.prefix, l.trunkRef} {
		refs, err := c.lsRefs(ctx, prefix)
		if err != nil {
			return err
		}
		op := &record.Op{Kind: record.List, Node: "a backup", Ref: prefix, Refs: refs, Start: start, End: end, Outcome: record.OK}
		if prefix == l.trunkRef {
			op.Kind, op.New, op.Refs = record.Read, refs[prefix], nil
		}
		l.Log.Op(op)
	}
	return nil
}
