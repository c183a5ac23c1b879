package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/index"
)

const (
	// kindLanded was the index's map from a commit of the merge queue to the pushed commits that it stands for.
	kindLanded index.Kind = 'l'
	// landingsAtOnce bounds the swaps that are under way.
	landingsAtOnce = 64
)

// keepLandings gives each repository the key with which its merge queue signs, and moves what the index says of the
// queue's unsigned commits to the ref store.
func keepLandings(ctx context.Context, stores Stores) error {
	landed := map[index.Key][]object.ID{}
	err := stores.Index.Scan(ctx, kindLanded, func(key index.Key, entries []index.Entry) {
		for _, e := range entries {
			if id := idOf(e.Member); !slices.Contains(landed[key], id) {
				landed[key] = append(landed[key], id)
			}
		}
	})
	if err != nil {
		return err
	}
	unsigned := map[cluster.RepoID]bool{}
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(landingsAtOnce)
	for key, pushed := range landed {
		unsigned[key.Repo] = true
		puts.Go(func() error { return stores.ObjectDB.RefDB.PutLanding(putting, key.Repo, idOf(key.Name), pushed) })
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	return stores.Catalog.Update(ctx, func(s *cluster.State) error {
		for _, repo := range s.Repos {
			repo.LandingKey.Salt = cmp.Or(repo.LandingKey.Salt, rand.Text())
			repo.UnsignedLandings = repo.UnsignedLandings || unsigned[repo.ID]
		}
		return nil
	})
}

func idOf(raw string) (id object.ID) {
	copy(object.SHA1.Bytes(&id), raw)
	return id
}
