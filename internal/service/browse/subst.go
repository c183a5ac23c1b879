package browse

import (
	"bytes"
	"context"
	"encoding/hex"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
)

// shortIDDigits is the least that Git gives of an id.
const shortIDDigits = 7

// formatPiece is the next placeholder of a format, or the text before that.
var formatPiece = regexp.MustCompile(`(?s)^(%(x[[:xdigit:]]{2}|[ac].|\([^)]*\)|.)?|[^%]+)`)

var dateLayouts = map[string]string{
	"d": "Mon Jan 2 15:04:05 2006 -0700", "D": "Mon, 2 Jan 2006 15:04:05 -0700", "i": "2006-01-02 15:04:05 -0700",
	"I": time.RFC3339, "s": time.DateOnly,
}

// RefLister yields the refs that a repository lists, in name order.
type RefLister func(context.Context, *cluster.Repo) iter.Seq2[refdb.Tip, error]

// substituter applies export-subst, with those placeholders of "git log --format" that tell of the commit and its refs.
type substituter struct {
	listed RefLister
	// hasDescribed is set by the first %(describe) of an archive. Git fills in no other.
	hasDescribed bool
	reader       *objectdb.Reader
	commit       objectdb.Root
	// values is made at the first use.
	values map[string]string
}

// apply makes room for its result in memory.
func (s *substituter) apply(ctx context.Context, path string, data []byte, memory *budget.Room) (out []byte, _ error) {
	for {
		before, rest, _ := bytes.Cut(data, []byte("$Format:"))
		format, after, found := bytes.Cut(rest, []byte("$"))
		if !found {
			return append(out, data...), nil
		}
		out, data = append(out, before...), after
		for len(format) > 0 {
			piece := formatPiece.Find(format)
			value, known, err := s.value(ctx, string(piece))
			if err != nil {
				return nil, err
			} else if !known {
				return nil, refuse("%.200q has export-subst with %.100q, which is not served; make this archive in a clone", path, piece)
			}
			if err := memory.Fit(ctx, 2*int64(len(out)+len(value)+len(data))); err != nil {
				return nil, err
			}
			out, format = append(out, value...), format[len(piece):]
		}
	}
}

func (s *substituter) value(ctx context.Context, piece string) (value string, known bool, err error) {
	if err := budget.Work(ctx, budget.StepBytes); err != nil {
		return "", false, err
	}
	if piece == "%" || piece[0] != '%' {
		return piece, true, nil
	}
	if b, err := hex.DecodeString(strings.TrimPrefix(piece, "%x")); err == nil && len(b) == 1 {
		return string(b), true, nil
	}
	if s.values == nil {
		if err := s.describe(ctx); err != nil {
			return "", false, err
		}
	}
	if value, known = s.values[piece]; known {
		return value, true, nil
	}
	switch name, options, _ := strings.Cut(strings.TrimSuffix(piece, ")"), ":"); name {
	case "%(describe":
		if s.hasDescribed {
			return piece, true, nil
		}
		s.hasDescribed = true
		return s.nameByTag(ctx, options)
	case "%f":
		s.values[piece] = fileTitle(s.values["%B"])
		return s.values[piece], true, nil
	case "%(trailers":
		if options == "" {
			s.values[piece] = trailerBlock(s.values["%B"])
		}
		return s.values[piece], options == "", nil
	case "%d", "%D":
		refs, err := s.decorate(ctx)
		s.values["%D"], s.values["%d"] = refs, ""
		if refs != "" {
			s.values["%d"] = " (" + refs + ")"
		}
		return s.values[piece], true, err
	}
	ids, known := map[string][]object.ID{"%h": {s.commit.ID}, "%t": {s.commit.Tree}, "%p": s.commit.Parents}[strings.ToLower(piece)]
	names := make([]string, len(ids))
	for i := 0; i < len(ids) && err == nil; i++ {
		names[i] = ids[i].String()
		if piece == strings.ToLower(piece) {
			names[i], err = s.shorten(ctx, ids[i], shortIDDigits)
		}
	}
	if known {
		s.values[piece] = strings.Join(names, " ")
	}
	return s.values[piece], known, err
}

// shorten returns as few digits as tell an id from that of every other commit and tag.
func (s *substituter) shorten(ctx context.Context, id object.ID, leastDigits int) (string, error) {
	short := id.String()[:shortIDDigits]
	abbreviation, _ := id.Format().ParseAbbreviation(short)
	others, err := s.reader.Expand(ctx, abbreviation)
	for slices.ContainsFunc(others, func(other object.ID) bool { return other != id && strings.HasPrefix(other.String(), short) }) {
		short = id.String()[:len(short)+1]
	}
	return id.String()[:max(len(short), min(leastDigits, 2*id.Format().Size()))], err
}

func (s *substituter) describe(ctx context.Context) error {
	d, err := Describe(ctx, s.commit)
	if err != nil {
		return err
	}
	if err := budget.Keep(ctx, 2*len(d.text)); err != nil {
		return err
	}
	// An archive has no notes and no source, so Git leaves those placeholders as they are.
	s.values = map[string]string{"%%": "%", "%n": "\n", "%B": d.text, "%N": "%N", "%S": "%S", "%m": ">"}
	s.values["%s"], s.values["%b"] = splitMessage(d.text)
	s.addPerson("%a", d.Author, d.authorZone)
	s.addPerson("%c", d.Committer, d.committerZone)
	return nil
}

func (s *substituter) addPerson(role string, who object.Signature, zone *time.Location) {
	s.values[role+"n"], s.values[role+"e"], s.values[role+"t"] = who.Name, who.Email, strconv.FormatInt(who.Time, 10)
	s.values[role+"l"], _, _ = strings.Cut(who.Email, "@")
	for letter, layout := range dateLayouts {
		s.values[role+letter] = time.Unix(who.Time, 0).In(zone).Format(layout)
	}
}

// splitMessage returns the first paragraph as one line, and the others.
func splitMessage(message string) (subject, body string) {
	var joined strings.Builder
	ended := false
	body = message
	for line := range strings.Lines(message) {
		if text := strings.TrimRight(line, " \t\r\n"); text == "" {
			ended = joined.Len() > 0
		} else if ended {
			break
		} else {
			joined.WriteString(" " + text)
		}
		body = body[len(line):]
	}
	return strings.TrimPrefix(joined.String(), " "), body
}
