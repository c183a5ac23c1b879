package maintain

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// diskWithRoom is a large disk of which large packs may take so many more bytes.
func diskWithRoom(bytes int64) cluster.DiskUsage {
	disk := cluster.DiskUsage{DiskBytes: 1 << 42}
	disk.FreeBytes = bytes - disk.Room()
	return disk
}

func TestWhichGarbageIsForfeited(t *testing.T) {
	const gib, ripe = 1 << 30, 50
	at := func(minute int64) time.Time { return time.Unix(60*minute, 0) }
	of := func(a account, minute, gibs int64) lot { return lot{1, a, at(minute), gibs * gib} }
	type upTo = map[account]int64
	for name, c := range map[string]struct {
		room, deleted int64
		lots          []lot
		want          upTo
	}{
		"none while a third is free":         {15, 0, []lot{of("a", 1, 30)}, nil},
		"none of a huge disk with room":      {32, 0, []lot{of("a", 1, 900)}, nil},
		"none while space is on its way":     {1, 14, []lot{of("a", 1, 30)}, nil},
		"none if the node stays full anyway": {-3, 0, []lot{of("a", 1, 2)}, nil},
		"none if it is a trifle":             {0, 0, []lot{{1, "a", at(1), trifleBytes}}, nil},
		"none if there is none":              {0, 0, nil, nil},
		"the oldest, and no more than needed": {
			0, 0, []lot{of("a", 3, 20), of("a", 1, 5), of("a", 2, 5)}, upTo{"a": 2},
		},
		"enough for a full node to recover": {-3, 0, []lot{of("a", 1, 2), of("a", 2, 2), of("a", 3, 2)}, upTo{"a": 2}},
		"what serves no undo first":         {10, 0, []lot{of("a", 1, 30), of(noUndo, 9, 5)}, upTo{noUndo: 9}},
		"the heaviest's before older": {
			0, 0, []lot{of("light", 1, 10), of("heavy", 8, 6), of("heavy", 9, 6), of("heavy", 10, 14)}, upTo{"heavy": 9},
		},
		"two heavy ones' in turn": {
			0, 0, []lot{of("a", 1, 5), of("a", 2, 10), of("b", 3, 5), of("b", 4, 8), of("c", 0, 2)}, upTo{"a": 1, "b": 3},
		},
		"not a burst that may have readers, nor others' for it": {0, 0, []lot{of("light", 1, 10), of("heavy", ripe+1, 30)}, nil},
		"by weight on the node that is short": {
			0, 0, []lot{of("a", 2, 8), of("b", 1, 2), {2, "b", at(1), 99 * gib}}, upTo{"a": 2},
		},
	} {
		disk := diskWithRoom(c.room * gib)
		disk.DeletedBytes = c.deleted * gib
		got := chooseForfeits(map[cluster.NodeID]cluster.DiskUsage{1: disk, 2: diskWithRoom(99 * gib)}, c.lots, at(ripe))
		if !maps.EqualFunc(got, c.want, func(upTo time.Time, minute int64) bool { return upTo.Equal(at(minute)) }) {
			t.Errorf("%s: chose %v, and not the minutes %v", name, got, c.want)
		}
	}
}

func TestWhoseGarbageAPinIs(t *testing.T) {
	const never, topic = "never", "refs/heads/topic"
	repo := cluster.NewRepo("demo")
	repo.Rules = []cluster.Rule{{Refs: "refs/heads/release", NoDelete: true}, {Refs: topic, TTL: time.Hour}}
	dropped := func(ref string, credentials ...string) refdb.Record {
		pin := refdb.Record{Key: refstore.Key{Kind: refstore.KindRef, Name: ref}, Kind: refdb.FormerLine, Tip: object.ID{1}, Discarded: true}
		for _, name := range credentials {
			pin.Owners = append(pin.Owners, refdb.Owner{Credential: name})
		}
		return pin
	}
	left := dropped(topic, "a")
	left.Discarded = false
	for name, c := range map[string]struct {
		pin  refdb.Record
		want account
	}{
		"one credential's, under two user names": {dropped(topic, "a", "a"), "a"},
		"two credentials'":                       {dropped(topic, "b", "a"), "a with b"},
		"a line that a fast-forward left":        {left, noUndo},
		"replaced packs":                         {refdb.Record{Kind: refdb.ReplacedPacks}, noUndo},
		"packs that went to the bucket":          {refdb.Record{Kind: refdb.ReplacedPacks, Successor: &refdb.Successor{}}, never},
		"a protected ref's":                      {dropped("refs/heads/release", "a"), never},
		"trunk's, though its rule was lifted":    {dropped(trunk, "a"), never},
		"a pack that is being written":           {refdb.Record{Kind: refdb.WriteLease}, never},
	} {
		got, forfeitable := accountOf(&repo, &c.pin)
		if !forfeitable {
			got = never
		}
		if got != c.want {
			t.Errorf("%s: the account is %q, and not %q", name, got, c.want)
		}
	}
}

func TestWhatIsTemporaryCountsAsRoom(t *testing.T) {
	disk := diskWithRoom(0)
	disk.TemporaryBytes = 15 << 30
	if short := shortfall(disk, 30<<30); short != 0 {
		t.Errorf("%d bytes must go, though garbage has just two thirds of what live data leaves", short)
	}
}

func TestRandomGarbageIsForfeitedOnlyPastItsShareAndOnlyDownToThat(t *testing.T) {
	const gib = 1 << 30
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		room, lots := random.Int64N(48*gib), make([]lot, 1+random.IntN(20))
		for i := range lots {
			lots[i] = lot{1, []account{noUndo, "a", "b", "c"}[random.IntN(4)], time.Unix(int64(i), 0), gib + random.Int64N(9*gib)}
		}
		chosen := chooseForfeits(map[cluster.NodeID]cluster.DiskUsage{1: diskWithRoom(room)}, lots, time.Unix(99, 0))
		var garbage, freed, largest int64
		for _, l := range lots {
			garbage += l.Bytes
			if chosen.cover(l.Account, l.Made) {
				freed, largest = freed+l.Bytes, max(largest, l.Bytes)
			}
		}
		wanted := min((room+garbage)/3, 32*gib)
		if needless := freed > 0 && room+freed-largest >= wanted; needless || room+freed < wanted {
			t.Errorf("seed %d: with %d bytes of room and %d of garbage, %d were forfeited", seed, room, garbage, freed)
		}
	}
}
