package backup

import (
	"context"
	"io"

	"coppice.dev/coppice/internal/support/ahead"
)

var readAhead = ahead.Window{Items: 32, Bytes: 32 << 20}

// stretch is spans that follow each other in one file, and so take one read.
type stretch []span

func (s stretch) size() int64 { return s[len(s)-1].Offset + s[len(s)-1].Size - s[0].Offset }

func (s stretch) leadsTo(next span) bool {
	return next.File == s[0].File && next.Offset == s[0].Offset+s.size()
}

// copySpans writes the bytes of some spans in order, each once it has passed its checksum.
func copySpans(ctx context.Context, store Store, out io.Writer, spans []span) error {
	var stretches []stretch
	for _, s := range spans {
		if last := len(stretches) - 1; last >= 0 && stretches[last].leadsTo(s) {
			stretches[last] = append(stretches[last], s)
		} else {
			stretches = append(stretches, stretch{s})
		}
	}
	read := func(ctx context.Context, all stretch) ([]byte, error) {
		data, err := get(ctx, store, all[0].File, all[0].Offset, all.size())
		if err != nil {
			return nil, err
		}
		for _, s := range all {
			if int64(len(data)) != all.size() || checksum(data[s.Offset-all[0].Offset:][:s.Size]) != s.Sum {
				return nil, errMismatch(s.File)
			}
		}
		return data, nil
	}
	for data, err := range ahead.Load(ctx, readAhead, stretches, stretch.size, read) {
		if err == nil {
			_, err = out.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
