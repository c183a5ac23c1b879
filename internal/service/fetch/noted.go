package fetch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/limit"
)

// A partial clone later asks for a file by its id alone. A large repository has too many refs to search them all, but only
// those that the clone has fetched matter. So its fetches leave notes in the index: the commit of each file that it may lack,
// for each shared line but trunk's, and the refs that it fetched, under its credential and under its user name.

// maxNotedRefs is the most wants for which one fetch leaves notes. More than that come from a listing, whose refs are
// searched anyway, and would crowd the others out.
const maxNotedRefs = index.MaxMembers / 4

// filesPerStep is about how many files of a line are noted before the next fetch is told how far that has got.
var filesPerStep = limit.Of(1<<14, 64)

// leaveNotes waits for the notes of a partial clone, whose next request comes at once and may need them. A note only
// shortens a search, so the fetch goes on without any that cannot be written.
func (s *session) leaveNotes(ctx context.Context) {
	if len(s.wants) > maxNotedRefs {
		return
	}
	for _, note := range s.refNotes(ctx) {
		if s.index(ctx, note) != nil {
			return
		}
	}
	if s.filter.blobs && slices.ContainsFunc(s.wants, func(w want) bool { return !w.content }) {
		spans := slices.DeleteFunc(slices.Clone(s.gap.needed), func(span objectdb.Span) bool {
			return !span.Line.Shared() || span.Line.Ref == s.Repo.Trunk || span.Last == 0
		})
		for _, span := range spans {
			if s.noteFiles(ctx, span) != nil {
				break
			}
		}
	}
	_ = s.flushIndex(ctx)
}

func (s *session) noteKey(format string, args ...any) index.Key {
	return index.Key{Kind: index.KindFetched, Repo: s.Repo.ID, Name: fmt.Sprintf(format, args...)}
}

// callerKeys returns the key of the credential, and then that of the user name if there is one.
func (s *session) callerKeys() []index.Key {
	keys := []index.Key{s.noteKey("partial credential %s", s.Caller.Credential)}
	if s.Caller.User != "" {
		keys = append(keys, s.noteKey("partial user %s", s.Caller.User))
	}
	return keys
}

// refNotes returns the notes of the wanted refs. A client can invent user names, so its quota pays for those under one.
func (s *session) refNotes(ctx context.Context) []index.Entry {
	var notes, named []index.Entry
	for _, w := range s.wants {
		if w.content || w.line.Ref == s.Repo.Trunk {
			continue
		}
		note := func(key index.Key, consistency index.Consistency) index.Entry {
			return index.Entry{Key: key, Member: w.line.Ref, Value: w.line.ID[:], Stamp: clock.Now(), Consistency: consistency}
		}
		if s.filter != (filter{}) {
			keys := s.callerKeys()
			notes = append(notes, note(keys[0], index.Quorum))
			for _, key := range keys[1:] {
				named = append(named, note(key, index.Quorum))
			}
		}
	}
	if !s.fetcher.toll.Allows(ctx, s.Quota, named...) {
		return notes
	}
	return append(notes, named...)
}

// noteFiles notes the commit of each tree and blob of a span. A last note, which is believed for half as
// long as those are kept, tells the next fetch how far that has been done.
func (s *session) noteFiles(ctx context.Context, span objectdb.Span) error {
	done := index.Entry{Key: s.noteKey("files %s", span.Line.ID), Stamp: clock.Now(), Consistency: index.Async}
	earlier, err := s.reader.Index.Get(ctx, done.Key, 1)
	if err != nil {
		return err
	}
	if len(earlier) > 0 && clock.Since(earlier[0].Stamp) < entryTTL/2 {
		_, _ = fmt.Sscan(string(earlier[0].Value), &span.After)
		done.Stamp = earlier[0].Stamp
	}
	for span.After < span.Last {
		if span.After, err = s.noteSomeFiles(ctx, span); err != nil {
			return err
		}
		done.Value, done.Stamp = fmt.Append(nil, span.After), done.Stamp.Add(time.Millisecond)
		if err := s.index(ctx, done); err != nil {
			return err
		}
	}
	return nil
}

// noteSomeFiles is one step of noteFiles, and returns the last position whose notes are stored.
func (s *session) noteSomeFiles(ctx context.Context, span objectdb.Span) (line.Position, error) {
	for noted := 0; span.After < span.Last && noted < filesPerStep; span.After++ {
		root, err := span.Line.Root(ctx, span.After+1)
		if err != nil {
			return 0, err
		}
		for e, err := range allEntries(ctx, objectdb.Span{Line: span.Line, After: span.After, Last: root.Position}) {
			if err == nil && e.ID != root.ID {
				err = s.indexContent(ctx, e.ID, root.ID)
			}
			if err != nil {
				return 0, err
			}
			noted++
		}
	}
	return span.After, s.flushIndex(ctx)
}

// notedLines returns the lines that are noted under some keys, latest first in each set.
func (s *session) notedLines(ctx context.Context, keys ...index.Key) (names []line.Name, _ error) {
	for _, key := range keys {
		notes, err := s.reader.Index.Get(ctx, key, index.MaxMembers)
		if err != nil {
			return names, err
		}
		for _, note := range notes {
			name := line.Name{Ref: note.Member}
			copy(name.ID[:], note.Value)
			names = append(names, name)
		}
	}
	return names, nil
}

// onNotedRefs searches what the caller has fetched with a filter.
func (s *search) onNotedRefs(ctx context.Context) error {
	if s.Args.Filter == "" {
		return nil
	}
	noted, err := s.notedLines(ctx, s.callerKeys()...)
	if err := s.tolerate(ctx, err); err != nil {
		return err
	}
	var names []line.Name
	for _, name := range noted {
		names = append(names, name, line.Name{Ref: name.Ref}) // The ref may have left the line since.
	}
	return s.scan(ctx, names)
}
