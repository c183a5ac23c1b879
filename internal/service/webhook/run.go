package webhook

import (
	"context"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A shard is searched for new events every searchEvery while there is a webhook. An outbox outlasts its
	// webhook, so it is searched every searchAnywayEvery otherwise.
	searchEvery, searchAnywayEvery = 250 * time.Millisecond, time.Minute
	// storeTimeout bounds one step in the ref store.
	storeTimeout = 30 * time.Second
	// UsualRoomBytes is an eighth of what a shard may hold, or about 8 million events.
	UsualRoomBytes = 1 << 30

	sendTask = "send_webhooks"
)

// Service sends what is in the outboxes.
type Service struct {
	Store   *objectdb.Store
	Refs    refstore.Store
	Catalog interface {
		cluster.Source
		Sync(context.Context) error
	}
	// RoomBytes is shared by the outboxes of one shard (I7).
	RoomBytes int
	// Calls reaches the workers other than Self.
	Calls *rpc.Client
	Self  cluster.NodeID
}

// Run has a sender serve each outbox of one shard, until ctx ends. If another node does the same, some events are sent twice.
func (s *Service) Run(ctx context.Context, shard cluster.ShardID) {
	var running sync.WaitGroup
	defer running.Wait()
	var senders sync.Map
	see := func(head refstore.Entry) error {
		name, isHead := strings.CutSuffix(head.Key.Name, "\x00")
		if !isHead {
			return nil
		}
		if known, ok := senders.Load(head.Key); ok {
			known.(*sender).see(head.Version)
			return nil
		}
		sender := newSender(s, outbox{s.Store.RefDB, head.Key.Repo, name}, func() int { return s.roomOf(head.Key, &senders) })
		senders.Store(head.Key, sender)
		running.Go(func() {
			defer senders.Delete(head.Key)
			defer panics.Catch(nil)
			sender.run(ctx, shard)
		})
		return nil
	}
	var searched time.Time
	for ok := true; ok; ok = wait.For(ctx, searchEvery) {
		if hasWebhooks(s.Catalog.State()) || time.Since(searched) >= searchAnywayEvery {
			brief, cancel := context.WithTimeout(ctx, storeTimeout)
			_, err := s.Refs.ScanShard(brief, shard, refstore.KindWebhook, see)
			cancel()
			background.Note(ctx, sendTask, err)
			searched = time.Now()
		}
	}
}

// roomOf returns what the other outboxes of a shard leave for one, and at least an equal share among those that have events.
func (s *Service) roomOf(head refstore.Key, senders *sync.Map) int {
	left, sharing := s.RoomBytes, 1
	for key, other := range senders.Range {
		if bytes := int(other.(*sender).bytes.Load()); key != head && bytes > 0 {
			left, sharing = left-bytes, sharing+1
		}
	}
	return max(left, s.RoomBytes/sharing)
}

func hasWebhooks(state *cluster.State) bool {
	for range state.Repos.WithWebhooks() {
		return true
	}
	return false
}
