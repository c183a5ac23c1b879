package browse

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

// This file has the placeholders that name a commit by its refs: %D and %(describe).

const tagsPrefix = "refs/tags/"

// decorate returns %D.
func (s *substituter) decorate(ctx context.Context) (string, error) {
	var head, names []string
	for tip, err := range s.listed(ctx, s.reader.Repo) {
		if err := cmp.Or(err, budget.Work(ctx, len(tip.Ref))); err != nil {
			return "", err
		}
		if cmp.Or(tip.Peeled, tip.ID) != s.commit.ID {
			continue
		}
		if err := budget.Keep(ctx, seenBytes+2*len(tip.Ref)); err != nil {
			return "", err
		}
		switch kind, name, _ := strings.Cut(strings.TrimPrefix(tip.Ref, "refs/"), "/"); {
		case tip.Ref == s.reader.Repo.Trunk:
			head = []string{"HEAD -> " + name}
		case kind == "tags":
			names = append(names, "tag: "+name)
		case kind == "heads", kind == "remotes":
			names = append(names, name)
		default:
			names = append(names, tip.Ref)
		}
	}
	slices.Reverse(names)
	return strings.Join(append(head, names...), ", "), nil
}

// tagQuery has the options of %(describe).
type tagQuery struct {
	takesLightweight bool
	digits           int
	// globs has those to "match", and those to "exclude".
	globs map[string][]func(string) bool
}

var gitBooleans = map[string]bool{"true": true, "yes": true, "on": true, "1": true, "false": false, "no": false, "off": false, "0": false}

func parseTagQuery(ctx context.Context, options string) (q tagQuery, known bool, _ error) {
	q = tagQuery{digits: shortIDDigits, globs: map[string][]func(string) bool{}}
	for option := range strings.FieldsFuncSeq(options, func(c rune) bool { return c == ',' }) {
		name, value, _ := strings.Cut(option, "=")
		isOn, isBoolean := gitBooleans[strings.ToLower(value)]
		digits, notANumber := strconv.ParseUint(value, 10, 16)
		switch {
		case option == "tags", name == "tags" && isBoolean:
			q.takesLightweight = isOn || !isBoolean
		case name == "abbrev" && notANumber == nil:
			q.digits = int(digits)
		case slices.Contains([]string{"match", "exclude"}, name) && value != "":
			glob, err := merge.Glob(ctx, objects{memory: new(budget.Room)}, value, merge.GlobOptions{CrossesFolders: true})
			if err != nil {
				return q, false, err
			}
			q.globs[name] = append(q.globs[name], glob)
		default:
			return q, false, nil
		}
	}
	return q, q.digits == 0 || q.digits >= shortIDDigits, nil
}

func (q tagQuery) takes(tag refdb.Tip) bool {
	matches := func(glob func(string) bool) bool { return glob(strings.TrimPrefix(tag.Ref, tagsPrefix)) }
	isMatched := q.globs["match"] == nil || slices.ContainsFunc(q.globs["match"], matches)
	return isMatched && !slices.ContainsFunc(q.globs["exclude"], matches)
}

// nameByTag returns %(describe:OPTIONS), which is empty if no tag leads to the commit.
func (s *substituter) nameByTag(ctx context.Context, options string) (_ string, known bool, _ error) {
	q, known, err := parseTagQuery(ctx, options)
	if !known {
		return "", false, err
	}
	tags := map[object.ID][]refdb.Tip{}
	for tag, err := range s.reader.RefDB.List(ctx, refstore.Range{Repo: s.reader.Repo.ID, Prefix: tagsPrefix}) {
		if err = cmp.Or(err, budget.Work(ctx, len(tag.Ref)*(1+len(options)))); err == nil && q.takes(tag) {
			commit := cmp.Or(tag.Peeled, tag.ID)
			tags[commit], err = append(tags[commit], tag), budget.Keep(ctx, commitBytes+len(tag.Ref))
		}
		if err != nil {
			return "", true, err
		}
	}
	nearest, err := nearestTagged(ctx, s.commit, tags, q.takesLightweight)
	if err != nil || nearest.commit.IsZero() {
		return "", true, err
	}
	name, isRenamed, err := s.bestTag(ctx, tags[nearest.commit])
	isEnough := nearest.commit == s.commit.ID || q.digits == 0
	if err != nil || isEnough && !isRenamed {
		return name, true, err
	}
	short, err := s.shorten(ctx, s.commit.ID, cmp.Or(q.digits, 2*object.MaxIDBytes))
	return fmt.Sprintf("%s-%d-g%s", name, nearest.depth, short), true, err
}

// bestTag prefers the latest annotated tag of a commit. That goes by the name that it was made with, which its ref may not have.
func (s *substituter) bestTag(ctx context.Context, tags []refdb.Tip) (name string, isRenamed bool, _ error) {
	name, latest := strings.TrimPrefix(tags[0].Ref, tagsPrefix), int64(-1)
	for _, tag := range tags {
		if tag.Peeled.IsZero() {
			continue
		}
		root, err := Root(ctx, s.reader, tag.ID)
		if err != nil {
			return "", false, err
		}
		text, err := Text(ctx, root)
		if err != nil {
			return "", false, err
		}
		if made := object.ParseSignature(object.Field(text, "tagger ")).Time; made > latest {
			name, latest = string(object.Field(text, "tag ")), made
			isRenamed = tagsPrefix+name != tag.Ref
		}
	}
	return name, isRenamed, nil
}
