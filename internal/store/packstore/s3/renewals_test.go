package s3

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUploadsShareRenewalsAndLeaveASlowCatalogToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, uploaders, uploadsEach, change = 6, 4, 50, 100 * time.Millisecond
		var begun, ended atomic.Int64
		renew := func(context.Context) (time.Duration, error) {
			begun.Add(1)
			time.Sleep(change)
			ended.Add(1)
			return change, nil
		}
		r, began := newRenewals(), time.Now()
		var uploading sync.WaitGroup
		for i := range uploaders {
			uploading.Go(func() {
				for range uploadsEach {
					time.Sleep(time.Duration(i+1) * 30 * time.Millisecond)
					before := begun.Load()
					if err := r.await(t.Context(), nodes, renew); err != nil || ended.Load() <= before {
						t.Errorf("an upload ended with %v, after renewal %d, and had to wait for %d", err, ended.Load(), before+1)
					}
				}
			})
		}
		uploading.Wait()
		if busy := nodes * time.Duration(ended.Load()) * change; busy > time.Since(began)/2 {
			t.Errorf("the cluster's renewals would take %v of the catalog's %v", busy, time.Since(began))
		}
		if ended.Load() > uploaders*uploadsEach/2 {
			t.Errorf("%d uploads took %d renewals", uploaders*uploadsEach, ended.Load())
		}
	})
}

// Each upload that waits has a write lease, which the cluster's health waits for.
func TestUploadsShareARenewalThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		down := errors.New("the catalog group is down")
		renew := func(context.Context) (time.Duration, error) {
			begun.Add(1)
			time.Sleep(time.Second)
			return time.Second, down
		}
		r := newRenewals()
		var uploading sync.WaitGroup
		for range 8 {
			uploading.Go(func() {
				if err := r.await(t.Context(), 6, renew); !errors.Is(err, down) {
					t.Errorf("an upload ended with %v", err)
				}
			})
		}
		uploading.Wait()
		if begun.Load() > 2 {
			t.Errorf("8 uploads waited for %d renewals in turn", begun.Load())
		}
	})
}
