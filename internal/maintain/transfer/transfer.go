// Package transfer is the cluster's half of backup, restore and mending from a backup. The other half, package backup, runs beside the user
// and drives it, one step to a call. A node remembers nothing between steps, so any step may be repeated, on any node.
//
// History travels as slices. A slice is a pack of some positions of a line, however the cluster's own packs divide
// them, and says nothing of where those are. So compaction never undoes a backup's work, and a backup keeps nothing
// from being reclaimed. If what it wants has gone, the ref has moved, and it reads the ref again.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

// stepTimeout bounds a step that moves no slices.
const stepTimeout = time.Minute

// Refusal is an error that the same call would meet again.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// Service answers the steps.
type Service struct {
	Store   *objectdb.Store
	Catalog *catalog.Catalog
	// Lister, if not nil, keeps the branches that may follow one which stands in for trunk.
	Lister interface {
		RestoreStandIns(context.Context, *cluster.Repo)
	}
}

// Serve does one step. If it fails, its answer is cut short.
func (s *Service) Serve(ctx context.Context, step string, request io.Reader, answer io.Writer) error {
	admit.Yield(ctx)
	if step != WritePatches && step != MendLog.Name { // A mend may take the last room, but a restore must leave that to pushes.
		ctx = packstore.AsRestore(ctx)
	}
	in, out := NewReader(request), NewWriter(answer)
	in.charge = func(bytes int64) error { return budget.Count(ctx, bytes) }
	if err := in.charge(heldAtOnce.Bytes); err != nil { // That also allows for a page of any listing.
		return err
	}
	switch step {
	case Describe.Name:
		return serve(ctx, in, out, s.describeToProgram)
	case Measure.Name:
		return serve(ctx, in, out, s.measure)
	case ReadRefs.Name:
		return serve(ctx, in, out, s.readRefs)
	case ReadLines.Name:
		return serve(ctx, in, out, s.readLines)
	case ReadFormer.Name:
		return serve(ctx, in, out, s.readFormer)
	case ReadSlices:
		return s.readSlices(ctx, in, out)
	case ReadLog.Name:
		return serve(ctx, in, out, s.readLog)
	case ReadLandings.Name:
		return serve(ctx, in, out, s.readLandings)
	case ReadNotes.Name:
		return serve(ctx, in, out, s.readNotes)
	case ListLFS.Name:
		return serve(ctx, in, out, s.listLFS)
	case ReadLFS:
		return s.readLFS(ctx, in, out)
	case Begin.Name:
		return serve(ctx, in, out, s.begin)
	case ReadBack.Name:
		return serve(ctx, in, out, s.readBack)
	case Progress.Name:
		return serve(ctx, in, out, s.progress)
	case WriteLines:
		return s.writeLines(ctx, in, out)
	case WriteLog.Name:
		return serve(ctx, in, out, s.writeLog)
	case WriteLandings.Name:
		return serve(ctx, in, out, s.writeLandings)
	case WriteNotes.Name:
		return serve(ctx, in, out, s.writeNotes)
	case HasLFS.Name:
		return serve(ctx, in, out, s.hasLFS)
	case WriteLFS:
		return s.writeLFS(ctx, in, out)
	case WriteCredentials.Name:
		return serve(ctx, in, out, s.writeCredentials)
	case ListLosses.Name:
		return serve(ctx, in, out, s.listLosses)
	case MendLog.Name:
		return serve(ctx, in, out, s.mendLog)
	case WritePatches:
		return s.writePatches(ctx, in, out)
	case MendOwners.Name:
		return serve(ctx, in, out, s.mendOwners)
	case MigrateChanges.Name:
		return serve(ctx, in, out, s.migrateChanges)
	case Finish.Name:
		return serve(ctx, in, out, s.finish)
	}
	return refusef("this node knows no step %.40q of a backup; use the same release as the cluster", step)
}

// serve does a step that takes one message and gives one.
func serve[In, Out any](ctx context.Context, in *Reader, out *Writer, work func(context.Context, In) (Out, error)) error {
	var asked In
	if err := in.Message(&asked); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	answer, err := work(ctx, asked)
	if err != nil {
		return err
	}
	out.Message(answer)
	return out.Flush()
}

// find returns a repository if it is as the step needs it, and otherwise nil. It may be newer than this node's catalog.
func (s *Service) find(ctx context.Context, id cluster.RepoID, suits func(*cluster.Repo) bool) (*cluster.Repo, error) {
	if !suits(s.Catalog.State().RepoByID(id)) {
		if err := s.Catalog.Sync(ctx); err != nil {
			return nil, err
		}
	}
	if repo := s.Catalog.State().RepoByID(id); suits(repo) {
		return repo, nil
	}
	return nil, nil
}

// served returns the repository that is being backed up.
func (s *Service) served(ctx context.Context, id cluster.RepoID) (*cluster.Repo, error) {
	repo, err := s.find(ctx, id, (*cluster.Repo).Served)
	if repo == nil && err == nil {
		err = refusef("the repository has been deleted")
	}
	return repo, err
}

// restoring returns the repository that is being restored.
func (s *Service) restoring(ctx context.Context, id cluster.RepoID) (*cluster.Repo, error) {
	repo, err := s.find(ctx, id, func(repo *cluster.Repo) bool { return repo.Is(cluster.Restoring) })
	if repo == nil && err == nil {
		err = errOvertaken
	}
	return repo, err
}

var errOvertaken = refusef("another command has finished this restore, or given it up")

// IsRefusal reports whether err is a Refusal.
func IsRefusal(err error) bool {
	_, is := errors.AsType[Refusal](err)
	return is
}
