package merge

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// IgnoresExport reports whether "git archive" leaves out a file, or a folder whose path ends in a slash.
func (a *Attributes) IgnoresExport(ctx context.Context, path string) (bool, error) {
	state, err := a.get(ctx, path, "export-ignore")
	return state == set, err
}

// A Conversion is what attributes do to a file on its way into an archive. A filter is left out, since only a client defines one.
// The zero Conversion changes nothing.
type Conversion struct {
	// Ident fills in $Id$, and Subst $Format:...$.
	Ident, Subst bool
	// Encoding is the name of the working-tree-encoding.
	Encoding string
	// crlf gives lines that ending. With guesses, only if the file looks like text that has none such.
	crlf, guesses bool
}

// Conversion returns that of a regular file.
func (a *Attributes) Conversion(ctx context.Context, path string) (Conversion, error) {
	states, err := a.all(ctx, path)
	c := Conversion{Ident: states["ident"] == set, Subst: states["export-subst"] == set}
	if name := states["working-tree-encoding"]; name != unset {
		c.Encoding = name
	}
	text := states["text"]
	if !slices.Contains([]string{set, unset, "auto", "input"}, text) {
		text = states["crlf"] // its older name
	}
	if states["eol"] == "crlf" && text != unset {
		c.crlf, c.guesses = true, text == "auto"
	}
	return c, err
}

// identKeyword leaves alone an id with a space in it, which is another system's.
var identKeyword = regexp.MustCompile(`\$Id(:([^$\n][^$\n ]* ?)?)?\$`)

// MostBytes bounds the length of what Apply returns.
func (c Conversion) MostBytes(data []byte) int {
	const identBytes = 48
	return len(data) + bytes.Count(data, []byte("\n")) + identBytes*bytes.Count(data, []byte("$Id"))
}

// Apply takes the first two of Git's steps: ident, and then line endings. Encoding follows, and Subst is last.
func (c Conversion) Apply(blob object.ID, data []byte) []byte {
	if c.Ident {
		data = identKeyword.ReplaceAllLiteral(data, []byte("$Id: "+blob.String()+" $"))
	}
	if isSpared := c.guesses && !looksLikeText(data); !c.crlf || isSpared {
		return data
	}
	converted := make([]byte, 0, len(data)+bytes.Count(data, []byte("\n")))
	for line := range bytes.Lines(data) {
		if body, ends := bytes.CutSuffix(line, []byte("\n")); ends {
			converted = append(append(converted, bytes.TrimSuffix(body, []byte("\r"))...), "\r\n"...)
		} else {
			converted = append(converted, line...)
		}
	}
	return converted
}

// looksLikeText is Git's guess under text=auto: no NUL, no CR, and at most one unprintable byte to 128 others.
func looksLikeText(data []byte) bool {
	printable, unprintable := 0, 0
	for _, c := range bytes.TrimSuffix(data, []byte("\x1a")) { // DOS ends a file so.
		switch isControl := c < ' ' || c == 0x7f; {
		case c == 0 || c == '\r':
			return false
		case c == '\n':
		case isControl && strings.IndexByte("\b\t\f\x1b", c) < 0:
			unprintable++
		default:
			printable++
		}
	}
	return unprintable <= printable/128
}
