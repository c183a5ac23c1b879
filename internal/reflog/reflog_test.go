package reflog

import (
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/push/pushtest"
	"coppice.dev/coppice/internal/refstore"
)

func TestBusyRefKeepsEveryMoveForItsRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := pushtest.NewCluster(t)
		c.Repo.LogRetention = time.Hour
		log := New(c.Hints, c)
		go log.Run(t.Context())

		const moves = hint.MaxMembers + pagePositions
		from := &ledger.Record{Key: refstore.Key{Repo: c.Repo.ID, Name: pushtest.Trunk}, Line: line.New(pushtest.Trunk)}
		tip := func(i int) object.ID { return object.ID{byte(i >> 8), byte(i)} }
		for i := range moves {
			from.Tip, from.Line.Packs = tip(i), []line.Pack{{Last: line.Position(i)}}
			log.Note(ledger.Move{From: from, Tip: tip(i + 1), Line: from.Line, Pusher: "ci:alice"})
			time.Sleep(time.Second / 8)
		}
		time.Sleep(time.Second)

		next := moves
		for before := time.Now(); next > 0; {
			entries, err := log.Read(t.Context(), c.Repo.ID, pushtest.Trunk, before, 700)
			if err != nil || len(entries) == 0 {
				t.Fatalf("the log ends at move %d: %v", next, err)
			}
			for _, e := range entries {
				if next--; e.Old != tip(next) || e.New != tip(next+1) || e.Pusher != "ci:alice" {
					t.Fatalf("move %d is %+v", next, e)
				}
				before = e.Time
			}
		}
		time.Sleep(time.Hour)
		if entries, _ := log.Read(t.Context(), c.Repo.ID, pushtest.Trunk, time.Now(), 1); len(entries) > 0 {
			t.Errorf("%+v outlasted the retention", entries)
		}
	})
}

func TestMovesAreSavedTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := pushtest.NewCluster(t)
		c.Repo.LogRetention = time.Hour
		log := New(c.Hints, c)
		go log.Run(t.Context())
		for range 1000 {
			log.Note(ledger.Move{From: &ledger.Record{Key: refstore.Key{Repo: c.Repo.ID, Name: "refs/heads/x"}}})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		if puts := c.Hints.Counts().Puts; puts < 1 || puts > 11 {
			t.Errorf("a second's moves took %d writes", puts)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(Entry{Pusher: "a:b", Forced: true}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if e, err := decode(hint.Hint{Value: value}); err == nil {
			if again, err := decode(hint.Hint{Value: e.encode()}); err != nil || again != e {
				t.Errorf("%+v came back as %+v, %v", e, again, err)
			}
		}
	})
}
