package advertise

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// A refresh asks every shard. Up to fewShards, that is no more than the refs of a view may need.
	fewShards = baseRefs
	// A node takes a survey once in surveyTTL, or in surveyTTLPerShard for each shard that it has to ask.
	surveyTTL, surveyTTLPerShard = time.Second, 50 * time.Millisecond
)

// survey is what a node last saw of a repository's names. It chooses canaries, and never a tip.
type survey struct {
	// folders have had listed refs. One that has been emptied is not forgotten, since it is likely to fill again.
	folders folders
	// refs are at most smallRefs: all of a small repository's, or the small part of a large one's listing.
	refs []refdb.Tip
	// noSmallPart says that there is no such part.
	noSmallPart bool
}

// smallPart returns the listed refs with a prefix, if they are few enough to show to a push: all of them, or
// else the branches, or else the tags. Otherwise the prefix is "".
func (l *listing) smallPart() (prefix string, tips []refdb.Tip) {
	for _, prefix := range []string{allRefs, branches, tags} {
		chunks, refs := l.chunksOf(prefix), 0
		for i := 0; i < len(chunks) && refs <= smallRefs; i++ {
			refs += len(chunks[i].tips)
		}
		if refs <= smallRefs {
			for _, c := range chunks {
				tips = append(tips, c.tips...)
			}
			return prefix, tips
		}
	}
	return "", nil
}

// lastSurvey has the folders that any node has noted too, if this one cannot look for itself.
func (v *Views) lastSurvey(ctx context.Context, s *repoState) survey {
	ttl := min(max(surveyTTL, surveyTTLPerShard*time.Duration(len(v.catalog.State().Shards))), sizeTTL)
	last := s.survey.get(ctx, ttl, func(ctx context.Context, old survey) (survey, error) {
		if v.lacksAShard() {
			return old, refstore.ErrUnavailable // A push must not wait for a shard that it does not need.
		}
		listed, err := v.waitIfUseful(ctx, s, v.refresh(s))
		if errors.Is(err, ErrTooMany) {
			return survey{folders: old.folders, noSmallPart: true}, nil
		} else if err != nil {
			return old, err
		}
		var found folders
		for _, run := range listed.runs(allRefs) {
			found = found.addTips(run.Tips)
		}
		prefix, refs := listed.smallPart()
		return survey{folders: v.noteFolders(s, found, old.folders), refs: refs, noSmallPart: prefix == ""}, nil
	})
	if len(v.catalog.State().Shards) > 1 && (len(last.folders) == 0 || v.lacksAShard()) {
		last.folders = folders{}.widest(slices.Concat(last.folders, v.notedFolders(ctx, s)))
	}
	return last
}

func (s *repoState) foldersKey() index.Key {
	return index.Key{Kind: index.KindListed, Repo: s.ID, Name: "folders"}
}

// noteFolders returns the folders of a new survey. If any is new it leaves them in the index, for a node that starts
// while a shard is down.
func (v *Views) noteFolders(s *repoState, found, old folders) folders {
	kept := found.widest(old)
	if len(v.catalog.State().Shards) > 1 && slices.ContainsFunc(kept, func(folder string) bool { return !slices.Contains(old, folder) }) {
		notes, now := make([]index.Entry, len(kept)), clock.Now()
		for i, folder := range kept {
			notes[i] = index.Entry{Key: s.foldersKey(), Member: folder, Stamp: now}
		}
		inBackground(func(ctx context.Context) error { return v.index.Put(ctx, notes...) })
	}
	return kept
}

// notedFolders keeps the latest notes, since the older ones may be of folders that were emptied long ago.
func (v *Views) notedFolders(ctx context.Context, s *repoState) folders {
	return s.noted.get(ctx, surveyTTL, func(ctx context.Context, old folders) (folders, error) {
		notes, _ := v.index.Get(ctx, s.foldersKey(), maxCanaryBytes/refLineBytes) // Some are better than none.
		return folders{}.widest(slices.Concat(refsOf(notes), old)), nil
	})
}

func (v *Views) lacksAShard() bool {
	for shard := range v.catalog.State().Shards {
		if v.isDown(shard) {
			return true
		}
	}
	return false
}

func (v *Views) hasFewShards() bool { return len(v.catalog.State().Shards) <= fewShards }

// largeSight reads trunk and the caller's view. In a cluster of few shards it reads the small part of the listing
// too, so that a push behaves there as on stock Git.
func (v *Views) largeSight(ctx context.Context, s *repoState, seen *servedSets) (sight, error) {
	refresh := v.refreshForPush(s) // Its trip overlaps the reads below.
	tips, err := v.viewTips(ctx, s, seen)
	if err != nil {
		return sight{}, err
	}
	last := v.lastSurvey(ctx, s)
	got := sight{shown: tips, doubtful: s.doubtfulFolders(tips, last.folders)}
	if prefix, part := v.awaitSmallPart(ctx, s, refresh); prefix != "" {
		got.shown = existing(append(tips, part...))
		got.doubtful = slices.DeleteFunc(got.doubtful, func(folder string) bool {
			return strings.HasPrefix(folder, prefix) && !s.hidesAny(folder)
		})
	} else if v.hasFewShards() {
		got.known = last.refs
	}
	return got, nil
}

// refreshForPush returns the next refresh of the listing, or nil if a push is not to wait for one.
func (v *Views) refreshForPush(s *repoState) *refresh {
	if !v.hasFewShards() || s.survey.cached().noSmallPart || v.lacksAShard() {
		return nil
	}
	return v.refresh(s)
}

// awaitSmallPart is smallPart of the listing that a refresh makes, if there is one and every shard answers it.
func (v *Views) awaitSmallPart(ctx context.Context, s *repoState, f *refresh) (prefix string, tips []refdb.Tip) {
	if f == nil {
		return "", nil
	}
	listed, err := v.waitIfUseful(ctx, s, f)
	if err != nil {
		return "", nil
	}
	return listed.smallPart()
}
