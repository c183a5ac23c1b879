package fetch

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
)

// Explanation is a ref's record, and what a fetch of the ref would read.
type Explanation struct {
	Ref     string    `json:"ref"`
	Tip     object.ID `json:"tip"`
	Version uint64    `json:"version"`
	Pusher  string    `json:"pusher"`
	Time    time.Time `json:"time"`
	// Lines are the ref's own, then its bases.
	Lines []ExplainedLine `json:"lines"`
	// Common are the haves that were of use.
	Common []object.ID `json:"common"`
	// Objects and Bytes are what would be sent, once repeats are dropped.
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

// ExplainedLine is a line, of which the fetch needs a prefix and the haves cover another.
type ExplainedLine struct {
	Ref     string          `json:"ref"`
	ID      string          `json:"id"`
	Rank    line.Rank       `json:"rank"`
	Needed  line.Position   `json:"needed"`
	Covered line.Position   `json:"covered"`
	Packs   []ExplainedPack `json:"packs"`
}

// ExplainedPack is a pack with the positions First to Last, of which some Bytes and Entries are read.
type ExplainedPack struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// Nodes is empty for a pack in the bucket.
	Nodes   []cluster.NodeID `json:"nodes"`
	First   line.Position    `json:"first"`
	Last    line.Position    `json:"last"`
	Bytes   int64            `json:"bytes"`
	Entries uint32           `json:"entries"`
}

// Explain plans a fetch of a record's tip by a client that has some commits, and sends nothing.
func (f *Fetcher) Explain(
	ctx context.Context, repo *cluster.Repo, record *refdb.Record, haves []object.ID,
) (Explanation, error) {
	request := Request{Repo: repo, Args: &protocol.FetchRequest{ThinPack: true}, Caller: budget.CallerOf(ctx)}
	usage := &usage{planners: f.planners, caller: request.Caller}
	s, err := f.open(ctx, request, f.store.NewReader(repo), usage)
	if err == nil {
		err = s.addWant(ctx, s.wantTip(record))
	}
	if err != nil {
		return Explanation{}, err
	}
	common, err := s.offer(ctx, haves)
	if err != nil {
		return Explanation{}, err
	}
	p, err := s.plan(ctx)
	if err != nil {
		return Explanation{}, err
	}
	defer p.close()
	e := Explanation{
		Ref: record.Ref(), Tip: record.Tip, Version: uint64(record.Version), Pusher: record.Pusher,
		Time: record.Time.UTC(), Common: append([]object.ID{}, common...), Objects: p.objects, Bytes: p.copiedBytes,
	}
	e.Lines, err = s.explainLines(ctx)
	return e, err
}

func (s *session) explainLines(ctx context.Context) (lines []ExplainedLine, err error) {
	for _, span := range s.gap.needed {
		l := ExplainedLine{
			Ref: span.Line.Ref, ID: span.Line.ID.String(), Rank: span.Line.Rank,
			Needed: span.Last, Covered: s.gap.covered[span.Line.ID], Packs: []ExplainedPack{},
		}
		for i, k := range span.Line.Packs {
			p, err := span.Line.Pack(ctx, i)
			if err != nil {
				return nil, err
			}
			x, err := p.Stretch(ctx, l.Covered, l.Needed)
			if err != nil {
				return nil, err
			}
			l.Packs = append(l.Packs, ExplainedPack{
				Name: k.Name.String(), Size: k.Size, Nodes: k.Holders(s.reader.RefDB.State()),
				First: k.After + 1, Last: k.Last, Bytes: x.Bytes(), Entries: x.Count(),
			})
		}
		lines = append(lines, l)
	}
	return lines, nil
}
