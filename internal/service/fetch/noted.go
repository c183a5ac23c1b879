package fetch

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/support/limit"
)

// A partial clone later asks for a tree or a file by its id alone. So its fetches leave notes in the cache: the commit of each
// that it may lack, unless that is trunk's, and the refs that it fetched, under its credential and under its user name.
// A note only shortens the search. Without it, a root tree is located as a commit is, and a file is on a shared line (content.go).

// maxNotedRefs is the most wants for which one fetch leaves notes. More than that come from a listing, whose refs are
// searched anyway, and would crowd the others out.
const maxNotedRefs = cache.MaxMembers / 2

// notesPerPut is how many notes are written at a time. One fetch notes at most about maxNotedFiles, so that a large
// line does not flush the cache.
var notesPerPut, maxNotedFiles = limit.Of(1024, 3), limit.Of(1<<15, 64)

// notes is safe for concurrent use.
type notes struct {
	mu      sync.Mutex
	entries []cache.Entry
}

// take returns the entries once there are so many.
func (n *notes) take(least int, more ...cache.Entry) (full []cache.Entry) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.entries = append(n.entries, more...); len(n.entries) >= least {
		full, n.entries = n.entries, nil
	}
	return full
}

// leaveNote writes a note by the end of leaveNotes.
func (s *session) leaveNote(ctx context.Context, note cache.Entry) {
	if full := s.notes.take(notesPerPut, note); len(full) > 0 {
		s.fetcher.store.Cache.Put(ctx, full...)
	}
}

// leaveNotes waits for the notes of a partial clone, whose next request comes at once.
func (s *session) leaveNotes(ctx context.Context) {
	if s.filter != (filter{}) && len(s.wants) <= maxNotedRefs {
		s.noteRefs(ctx)
		if s.filter.blobs && slices.ContainsFunc(s.wants, func(w want) bool { return !w.content }) {
			s.noteFiles(ctx, slices.DeleteFunc(s.besideTrunk(s.gap.needed), func(span objectdb.Span) bool { return !span.Line.Shared() }))
		}
	}
	if rest := s.notes.take(0); len(rest) > 0 {
		s.fetcher.store.Cache.Put(ctx, rest...)
	}
}

// besideTrunk returns those of some spans that hold anything, and are not trunk's.
func (s *session) besideTrunk(spans objectdb.Scope) objectdb.Scope {
	return slices.DeleteFunc(slices.Clone(spans), func(span objectdb.Span) bool { return span.Last == 0 || span.Line.Ref == s.Repo.Trunk })
}

func (s *session) noteKey(format string, args ...any) cache.Key {
	return cache.Key{Kind: cache.KindFetched, Repo: s.Repo.ID, Name: fmt.Sprintf(format, args...)}
}

// callerKeys returns the key of the credential, and then that of the user name if there is one.
func (s *session) callerKeys() []cache.Key {
	keys := []cache.Key{s.noteKey("credential %s", s.Caller.Credential)}
	if s.Caller.User != "" {
		keys = append(keys, s.noteKey("user %s", s.Caller.User))
	}
	return keys
}

func (s *session) noteRefs(ctx context.Context) {
	keys := s.callerKeys()
	for _, w := range s.wants {
		if !w.content && w.line.Ref != s.Repo.Trunk {
			for _, key := range keys {
				s.leaveNote(ctx, refdb.NameEntry(key, w.line.Name))
			}
		}
	}
}

// onNotedRefs searches what the caller has fetched with a filter.
func (s *search) onNotedRefs(ctx context.Context) error {
	if s.Args.Filter == "" {
		return nil
	}
	var names []line.Name
	for _, name := range refdb.NamesIn(slices.Concat(s.fetcher.store.Cache.Get(ctx, s.callerKeys()...)...)) {
		names = append(names, name, line.Name{Ref: name.Ref}) // The ref may have left the line since.
	}
	return s.scan(ctx, names)
}

// noteFiles notes the commit of each tree and blob of some spans. A last note for each line tells the next fetch how far
// that has been done.
func (s *session) noteFiles(ctx context.Context, spans objectdb.Scope) {
	if len(spans) == 0 {
		return
	}
	keys := make([]cache.Key, len(spans))
	for i, span := range spans {
		keys[i] = s.noteKey("files %s", span.Line.ID)
	}
	room := maxNotedFiles
	for i, done := range s.fetcher.store.Cache.Get(ctx, keys...) {
		span := spans[i]
		if len(done) > 0 {
			_, _ = fmt.Sscan(string(done[0].Value), &span.After)
		}
		before := span.After
		for ; span.After < span.Last && room > 0; span.After++ {
			noted, err := s.noteFilesAt(ctx, span.Line, span.After+1)
			if err != nil {
				return
			}
			room -= noted
		}
		if span.After > before {
			s.leaveNote(ctx, cache.Entry{Key: keys[i], Value: fmt.Append(nil, span.After)})
		}
	}
}

func (s *session) noteFilesAt(ctx context.Context, l *objectdb.Line, at line.Position) (noted int, _ error) {
	root, err := l.Root(ctx, at)
	if err != nil {
		return 0, err
	}
	for e, err := range allEntries(ctx, objectdb.Span{Line: l, After: at - 1, Last: at}) {
		if err != nil || noted == maxNotedFiles {
			return noted, err
		}
		if e.ID != root.ID {
			s.noteContent(ctx, e.ID, root.ID)
		}
		noted++
	}
	return noted, nil
}

func (s *session) contentKey(id object.ID) cache.Key {
	return cache.Key{Kind: cache.KindContent, Repo: s.Repo.ID, Name: id.Key()}
}

// noteContent notes which commit has a tree or a blob. That stays true whichever lines the commit moves to.
func (s *session) noteContent(ctx context.Context, id, commit object.ID) {
	s.leaveNote(ctx, cache.Entry{Key: s.contentKey(id), Member: commit.Key()})
}

// commitsWith returns the commits that are noted as having a tree or a blob.
func (s *session) commitsWith(ctx context.Context, id object.ID) (commits []object.ID, _ error) {
	for _, note := range s.fetcher.store.Cache.Get(ctx, s.contentKey(id))[0] {
		commits = append(commits, id.Format().ID([]byte(note.Member)))
	}
	return commits, nil
}

// A treeless clone asks later for the root tree of each commit that it checks out, and is then sent all the trees below.
// Had it been given a root tree and not those, it would ask for each folder in turn. So it gets no tree of a private line either.

// noteTree notes the tree of a commit on a private line.
func (s *session) noteTree(ctx context.Context, commit objectdb.Root) {
	s.noteContent(ctx, commit.Tree, commit.ID)
}

// noteTrees is noteTree for the commits of the private lines among some spans. It returns the lines
// whose every tree and blob is in a commit, and so not those of refs that point straight at one.
func (s *session) noteTrees(ctx context.Context, spans objectdb.Scope) (map[line.ID]bool, error) {
	noted := map[line.ID]bool{}
	private := slices.DeleteFunc(slices.Clone(spans), func(span objectdb.Span) bool { return span.Line.Shared() })
	return noted, eachSpan(ctx, private, func(span objectdb.Span) error {
		for at := span.After + 1; at <= span.Last; at++ {
			root, err := span.Line.Root(ctx, at)
			if err == nil && root.Type == object.TypeCommit {
				s.noteTree(ctx, root)
				err = s.usage.work(ctx, 1)
			}
			if err != nil || root.Type != object.TypeCommit && len(root.Parents) == 0 {
				return err
			}
		}
		noted[span.Line.ID] = true
		return nil
	})
}
