package refdb_test

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// lastQueries notes the latest query for each key's name.
type lastQueries struct {
	refstore.Store
	byName map[string]refstore.Query
}

func (s lastQueries) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	for _, q := range queries {
		s.byName[q.Key.Name] = q
	}
	return s.Store.Read(ctx, queries...)
}

// A hot read goes through a relay. If trunk's were not hot, every gateway would call trunk's shard. If a private
// line's were, it would take a round trip more for nothing. Neither changes an answer, so only the query shows it.
func TestOnlyReadsOfSharedLinesAreHot(t *testing.T) {
	const release, absent = "refs/heads/release", "refs/heads/absent"
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	first := git.Commit(pushtest.Files{"a": pushtest.Text(1)})
	c.Push(pushtest.Trunk, first, git.Pack(first))
	must(t, move(c, topic, 1))
	must(t, move(c, release, 2))
	_, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Record(release).Line.Name)
	must(t, err)

	ctx, repo := t.Context(), c.Repo.ID
	for name, read := range map[string]func(*refdb.DB, ...string){
		"ReadAll":      func(db *refdb.DB, refs ...string) { db.ReadAll(ctx, repo, refs) },
		"ReadForFetch": func(db *refdb.DB, refs ...string) { db.ReadForFetch(ctx, repo, refs, nil) },
		"Tips":         func(db *refdb.DB, refs ...string) { db.Tips(ctx, repo, refs) },
	} {
		for ref, hot := range map[string]bool{pushtest.Trunk: true, release: true, topic: false, absent: false} {
			store := lastQueries{c.Refs, map[string]refstore.Query{}}
			db := c.Gateway(store, c.Packs).Store.RefDB
			// A gateway learns that a line is shared by reading its whole record once.
			_, err := db.Read(ctx, repo, ref)
			must(t, err)
			clear(store.byName)

			read(db, ref)
			if q, asked := store.byName[ref]; !asked || q.Hot != hot {
				t.Errorf("%s of %s: asked = %v and Hot = %v, want Hot = %v", name, ref, asked, q.Hot, hot)
			}
		}
	}
}
