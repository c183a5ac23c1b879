package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// kindLanded was the old index's map from a commit of the merge queue to the pushed commits that it stands for.
	kindLanded = "l"
	// landingsAtOnce bounds the swaps that are under way.
	landingsAtOnce = 16
)

// keepLandings gives each repository the key with which its merge queue signs, and moves what the old index says of the
// queue's unsigned commits to the ref store.
func keepLandings(ctx context.Context, stores Stores) error {
	var unsigned sync.Map
	err := stores.scanOldIndex(ctx, kindLanded, func(ctx context.Context, sets []oldSet) error {
		puts, ctx := panics.WithContext(ctx)
		puts.SetLimit(landingsAtOnce)
		for _, set := range sets {
			var pushed []object.ID
			for _, e := range set.entries {
				pushed = append(pushed, idOf(e.member))
			}
			unsigned.Store(set.repo, nil)
			puts.Go(func() error { return stores.ObjectDB.RefDB.PutLanding(ctx, set.repo, idOf(set.name), pushed) })
		}
		return puts.Wait()
	})
	if err != nil {
		return err
	}
	return stores.Catalog.Update(ctx, func(s *cluster.State) error {
		for repo := range s.Repos.All() {
			repo.LandingKey.Salt = cmp.Or(repo.LandingKey.Salt, rand.Text())
			_, hasUnsigned := unsigned.Load(repo.ID)
			repo.UnsignedLandings = repo.UnsignedLandings || hasUnsigned
		}
		return nil
	})
}

func idOf(raw string) (id object.ID) {
	copy(object.SHA1.Bytes(&id), raw)
	return id
}
