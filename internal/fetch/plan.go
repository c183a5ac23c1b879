package fetch

import (
	"context"
	"io"
	"math"

	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/pack"
	"coppice.dev/coppice/internal/packstore"
)

const (
	// sequentialBytes is the size of pack past which its blocks would only push others out of memory.
	sequentialBytes = 32 << 20
	// unscoutedPieces are dealt with on the spot, so that a small fetch starts no goroutine.
	unscoutedPieces = 32
)

// plan is a pack, as the list of where its bytes will come from.
type plan struct {
	// method labels the metrics.
	method  string
	objects int64
	pieces  []piece
}

// piece is a run of stored entries, or else one object to encode.
type piece struct {
	pack     *pack.Reader
	from, to int64
	encode   *encoding
}

func (p *plan) copyRun(from *pack.Reader, x pack.Extent) {
	p.objects += int64(x.Count)
	if n := len(p.pieces); n > 0 && p.pieces[n-1].pack == from && p.pieces[n-1].to == x.Offset {
		p.pieces[n-1].to = x.End
		return
	}
	p.pieces = append(p.pieces, piece{pack: from, from: x.Offset, to: x.End})
}

func (p *plan) copyEntry(e history.Entry) {
	p.copyRun(e.Pack, pack.Extent{Count: 1, Offset: e.Offset, End: e.End})
}

func (p *plan) encode(e encoding) {
	p.objects++
	p.pieces = append(p.pieces, piece{encode: &e})
}

func (p *plan) copiedBytes() (n int64) {
	for _, piece := range p.pieces {
		n += piece.to - piece.from
	}
	return n
}

func (p *plan) write(ctx context.Context, w io.Writer, encoder *encoder) error {
	if p.objects > math.MaxUint32 {
		return errTooLarge
	}
	out := packfile.NewWriter(w, uint32(p.objects))
	copied, copying := p.copiedBytes(), ctx
	if copied > sequentialBytes {
		copying = packstore.Sequential(ctx)
	}
	scouts := scouts{encoder: encoder}
	defer scouts.recall()
	scouted := unscoutedPieces
	for i, piece := range p.pieces {
		for ; scouted < min(i+scoutingEntries, len(p.pieces)); scouted++ {
			if e := p.pieces[scouted].encode; e != nil {
				scouts.send(ctx, e)
			}
		}
		err := ctx.Err()
		if err == nil && piece.encode != nil {
			err = encoder.write(ctx, out, piece.encode)
		} else if err == nil {
			err = piece.pack.Copy(copying, out, piece.from, piece.to)
		}
		if err != nil {
			return err
		}
	}
	packsSent.WithLabelValues(p.method).Inc()
	objectsSent.Add(float64(p.objects))
	bytesCopied.Add(float64(copied))
	return out.Close()
}
