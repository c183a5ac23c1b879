package merge

import (
	"bytes"
	"context"
	"slices"
)

// IgnoresExport reports whether "git archive" leaves out a file, or a folder whose path ends in a slash.
func (a *Attributes) IgnoresExport(ctx context.Context, path string) (bool, error) {
	state, err := a.get(ctx, path, "export-ignore")
	return state == set, err
}

// LineEndings returns what gives a file the line endings that it is checked out with, or nil if it keeps its own.
func (a *Attributes) LineEndings(ctx context.Context, path string) (func([]byte) []byte, error) {
	if eol, err := a.get(ctx, path, "eol"); eol != "crlf" {
		return nil, err
	}
	text, err := a.get(ctx, path, "text")
	if text == unset || err != nil {
		return nil, err
	}
	return func(data []byte) []byte {
		if text == "auto" && bytes.ContainsAny(data, "\r\x00") {
			return data
		}
		converted := slices.Grow([]byte{}, len(data)+bytes.Count(data, []byte("\n")))
		for line := range bytes.Lines(data) {
			if body, ends := bytes.CutSuffix(line, []byte("\n")); ends {
				converted = append(append(converted, bytes.TrimSuffix(body, []byte("\r"))...), "\r\n"...)
			} else {
				converted = append(converted, line...)
			}
		}
		return converted
	}, nil
}
