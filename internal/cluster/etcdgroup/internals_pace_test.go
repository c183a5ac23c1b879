package etcdgroup

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// sizedAs is a database that claims to have so much in use.
type sizedAs struct {
	backend.Backend
	used int64
}

func (b sizedAs) SizeInUse() int64 { return b.used }

// Only rests take time on this clock.
func TestACompactionRestsButKeepsAheadOfWritesAndHurriesNearTheQuota(t *testing.T) {
	const changes, usual = 5000, 10 * time.Millisecond
	for name, c := range map[string]struct {
		batches     int
		used        int64
		least, most time.Duration
	}{
		"a few batches":  {5, 0, 5*maxRestFactor*usual + usual, time.Second},
		"many batches":   {500, 0, compactWithin * 9 / 10, compactWithin},
		"near the quota": {500, QuotaBytes / 4 * 3, 0, 500 * usual},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := backend.DefaultBackendConfig(zap.NewNop())
			config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), true
			database := backend.New(config)
			defer database.Close()
			database.BatchTx().Lock()
			database.BatchTx().UnsafeCreateBucket(changesBucket)
			database.BatchTx().Unlock()
			plain := mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: changes / c.batches})
			store := &checkedStore{WatchableKV: plain, index: indexOf(plain)}
			defer store.Close()
			if err := store.Restore(sizedAs{database, c.used}); err != nil {
				t.Fatal(err)
			}
			for range changes + 1 {
				tx := store.Write(traceutil.TODO())
				tx.Put([]byte("key"), nil, lease.NoLease)
				tx.End()
			}
			began := time.Now()
			done, err := store.Compact(traceutil.TODO(), store.Rev())
			<-done
			if took := time.Since(began); err != nil || took < c.least || took > c.most {
				t.Errorf("%s: it took %v, and should take from %v to %v: %v", name, took, c.least, c.most, err)
			}
		})
	}
}
