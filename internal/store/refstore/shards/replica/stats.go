package replica

import (
	"context"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func (r *replica) serveStats(ctx context.Context, _ []byte, out *proto.Response) error {
	used, file := r.etcd.Size()
	stats := proto.Stats{
		Leader: r.member.Leader(), Full: r.full.Load(),
		UsedBytes: used, FileBytes: file, QuotaBytes: etcdgroup.QuotaBytes,
	}
	err := r.withFreshSnapshot(ctx, brief, func(v snapshot) (err error) {
		coming := v.table.With(proto.Arriving)
		stats.Slots, stats.Arriving, stats.Revision = v.table.Owned.Len(), coming.Len(), v.rev
		stats.Keys, err = r.countEntries(v)
		return err
	})
	if err != nil {
		return err
	}
	out.SetBody(stats.Fields)
	return nil
}

func (r *replica) serveTouch(ctx context.Context, _ []byte, _ *proto.Response) error {
	return r.withFreshSnapshot(ctx, brief, func(snapshot) error { return nil })
}

// countEntries takes the few keys that are not entries from etcd's count of all.
func (r *replica) countEntries(v snapshot) (int, error) {
	count := r.etcd.Keys()
	for _, err := range v.walk(proto.Span{End: proto.AllEntries.Start}, false) {
		if err != nil {
			return 0, err
		}
		count--
	}
	return max(count, 0), nil
}
