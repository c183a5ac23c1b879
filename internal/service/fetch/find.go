package fetch

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// A client of the API is like a partial clone: it is told the ids of trees and blobs, and later asks for one by its id alone.
// So it leaves the same notes (noted.go), and makes the same search.

func (f *Fetcher) asPartialClone(request Request, reader *objectdb.Reader, wants ...object.ID) *session {
	request.Args = &protocol.FetchRequest{Wants: wants, Filter: "blob:none"}
	s := &session{Request: request, fetcher: f, reader: reader, filter: filter{blobs: true}, gap: newGap(), browsing: true}
	s.usage = &usage{planners: f.planners, caller: request.Caller, long: request.Long}
	return s
}

// NewReader returns a Reader of the store that the Fetcher reads.
func (f *Fetcher) NewReader(repo *cluster.Repo) *objectdb.Reader { return f.store.NewReader(repo) }

// Find returns a scope that holds an object of any type and all that it reaches, or nil if a fetch would not find it.
func (f *Fetcher) Find(ctx context.Context, request Request, reader *objectdb.Reader, id object.ID) (objectdb.Scope, error) {
	s := f.asPartialClone(request, reader, id)
	err := s.resolveWants(ctx)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.notOurRef {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return s.wants[0].scope(ctx)
}

// NoteContent lets Find reach the trees and blobs of a scope among any number of refs. Its lines are noted for this caller,
// and the content of the small ones for every caller.
func (f *Fetcher) NoteContent(ctx context.Context, request Request, reader *objectdb.Reader, scope objectdb.Scope) {
	s := f.asPartialClone(request, reader)
	scope = s.besideTrunk(scope)
	for _, span := range scope {
		s.wants = append(s.wants, want{line: span.Line})
		if !span.Line.Shared() {
			s.rememberBrowsed(ctx, span.Line.Ref)
		}
	}
	s.noteFiles(ctx, slices.DeleteFunc(scope, func(span objectdb.Span) bool { return roughEntries(span) > int64(maxNotedFiles) }))
	s.leaveNotes(ctx)
}

// Unlike a partial clone, such a client is told the ids of a private line's files, to which nothing but the cache leads.
// So the last refs that were browsed, at least keptBrowsed of them, are also kept among the repository's names.
var keptBrowsed = limit.Of(2048, 3)

func (s *session) browsed() owners.NameQuery {
	return owners.NameQuery{Namer: owners.Namer{Repo: s.Repo.ID, User: "\nbrowsed"}, Own: 2 * keptBrowsed} // No user name has a control character.
}

// rememberBrowsed fails no request, which has the cache as well.
func (s *session) rememberBrowsed(ctx context.Context, ref string) {
	names, q := owners.Names{DB: s.reader.RefDB}, s.browsed()
	if _, err := names.Remember(ctx, q.Namer, []string{ref}, q.Own); errors.Is(err, refstore.ErrSetFull) {
		all, _ := names.Recall(ctx, q)
		_ = names.Forget(ctx, all.Names[min(len(all.Names), keptBrowsed):])
		_, _ = names.Remember(ctx, q.Namer, []string{ref}, q.Own)
	}
}

// onBrowsedRefs makes up for a cache that has forgotten where their files are.
func (s *search) onBrowsedRefs(ctx context.Context) error {
	if !s.browsing {
		return nil
	}
	all, err := owners.Names{DB: s.reader.RefDB}.Recall(ctx, s.browsed())
	if err := s.tolerate(ctx, err); err != nil {
		return err
	}
	names := make([]line.Name, len(all.Names))
	for i, name := range all.Names {
		names[i].Ref = name.Ref
	}
	return s.scan(ctx, names)
}
