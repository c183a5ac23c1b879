package fetch

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// A client of the API is like a partial clone: it is told the ids of trees and blobs, and later asks for one by its id alone.
// So it leaves the same notes (noted.go), and makes the same search.

func (f *Fetcher) asPartialClone(request Request, reader *objectdb.Reader, wants ...object.ID) *session {
	request.Args = &protocol.FetchRequest{Wants: wants, Filter: "blob:none"}
	s := &session{Request: request, fetcher: f, reader: reader, filter: filter{blobs: true}, gap: newGap()}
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
	}
	s.noteFiles(ctx, slices.DeleteFunc(scope, func(span objectdb.Span) bool { return roughEntries(span) > int64(maxNotedFiles) }))
	s.leaveNotes(ctx)
}
