package api

import (
	"context"
	"math/bits"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/server/activity"
)

// levelZeroBytes is the size below which a pack is at level 0. Each level above holds packs four times larger.
const levelZeroBytes = 64 << 10

// Line is how a ref's history is stored.
type Line struct {
	ID     string `json:"id"`
	Shared bool   `json:"shared"`
	Bases  []Base `json:"bases"`
	Packs  []Pack `json:"packs"`
}

// Base is another ref's line, up to a position.
type Base struct {
	Ref      string        `json:"ref"`
	Position line.Position `json:"position"`
}

// Pack holds the positions of a line from First to Last. With no Nodes it is in the bucket.
type Pack struct {
	Name  string           `json:"name"`
	First line.Position    `json:"first"`
	Last  line.Position    `json:"last"`
	Bytes int64            `json:"bytes"`
	Level int              `json:"level"`
	Nodes []cluster.NodeID `json:"nodes,omitempty"`
}

func (s *server) readLine(ctx context.Context, r request) (Line, error) {
	record, err := s.liveRecord(ctx, r)
	if err != nil {
		return Line{}, err
	}
	l := Line{ID: record.Line.ID.String(), Shared: record.Line.Shared(), Bases: []Base{}, Packs: []Pack{}}
	for _, b := range record.Line.Bases {
		l.Bases = append(l.Bases, Base{b.Ref, b.Position})
	}
	for _, k := range record.Line.Packs {
		level := (bits.Len64(uint64(k.Size/levelZeroBytes)) + 1) / 2
		l.Packs = append(l.Packs, Pack{k.Name.String(), k.After + 1, k.Last, k.Size, level, k.Holders(s.Catalog.State())})
	}
	return l, nil
}

func (s *server) activity(ctx context.Context, _ request) (activity.Report, error) {
	return s.Gateway.Activity.Report(ctx), nil
}
