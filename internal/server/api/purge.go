package api

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Purge is what became of a ref that was purged.
type Purge struct {
	Ref string `json:"ref"`
	// Deleted is the tip that it had, if the purge deleted it.
	Deleted object.ID `json:"deleted,omitzero"`
	maintain.Holders
}

// purge keeps its client waiting for as long as the search gets on. One that gave up would repeat the purge, and that could
// no longer tell what the history was.
func (s *server) purge(w http.ResponseWriter, r request) error {
	answer := &slowAnswer{ResponseWriter: w, last: time.Now()}
	err := untimed(func(ctx context.Context, r request) (Purge, error) { return s.purgeRef(ctx, r, answer.keepAlive) })(answer, r)
	if err != nil && answer.hasBegun {
		// The status has gone. An answer that breaks off is the one failure that every client still sees.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0))
		return nil
	}
	return err
}

// blankEvery is well within a client's patience.
var blankEvery = 15 * time.Second

// slowAnswer is a success that may begin with blanks, which JSON allows.
type slowAnswer struct {
	http.ResponseWriter
	last     time.Time
	hasBegun bool
}

func (a *slowAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *slowAnswer) WriteHeader(status int) {
	if !a.hasBegun {
		a.hasBegun = true
		a.ResponseWriter.WriteHeader(status)
	}
}

func (a *slowAnswer) keepAlive() {
	if time.Since(a.last) < blankEvery {
		return
	}
	a.last = time.Now()
	control := http.NewResponseController(a)
	_ = control.SetWriteDeadline(a.last.Add(callTimeout))
	a.Header().Set("Content-Type", "application/json")
	a.Header().Set("X-Accel-Buffering", "no")
	a.WriteHeader(http.StatusOK)
	_, _ = io.WriteString(a, " ") // If the client has gone, the context ends.
	_ = control.Flush()
	_ = control.SetWriteDeadline(time.Time{})
}

// purgeRef deletes a ref by the rules of a push, unless only its former history is to go, and then drops all that it has left.
func (s *server) purgeRef(ctx context.Context, r request, onProgress func()) (purged Purge, _ error) {
	purged.Ref = r.ref()
	if err := checkRefName(purged.Ref); err != nil {
		return purged, err
	}
	keepsRef := r.query("former") == "true"
	current, err := s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, purged.Ref)
	var left []*refdb.Record
	if err == nil {
		left, err = s.confirmRef(ctx, r, current)
	}
	if err == nil && current.Exists() && !keepsRef {
		if purged.Ref == r.Repo.Trunk {
			return purged, conflict("trunk cannot be purged whole; force-push it to before what must go, and then purge with --former")
		}
		purged.Deleted = current.Tip
		_, err = s.swap(ctx, r, Update{Ref: purged.Ref, Old: current.Tip})
	}
	if err != nil {
		return purged, err
	}
	if !purged.Deleted.IsZero() || len(left) > 0 {
		if err := s.ObjectDB.RefDB.NotePurge(ctx, s.Gateway.Permit(r.Call), r.Repo.ID, purged.Ref); err != nil {
			return purged, purgedInPart(purged.Ref, err)
		}
	}
	s.Gateway.Lander.HandleDiscards(ctx, r.Repo.ID, purged.Ref)
	purged.Holders, err = maintain.RefPurge{
		Store: s.ObjectDB, Catalog: s.Catalog, Repo: r.Repo, Ref: purged.Ref, KeepsRef: keepsRef, OnProgress: onProgress,
		Meant: func(pin *refdb.Record) bool { // This node may have been paused, while the ref began another life.
			wasDeleted := !purged.Deleted.IsZero() && (pin.Tip == purged.Deleted || pin.Line.ID == current.Line.ID)
			return wasDeleted || slices.ContainsFunc(left, func(seen *refdb.Record) bool { return seen.Key == pin.Key })
		},
		RestartPushes: func(ctx context.Context) error {
			if err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error { repo.Purges++; return nil }); err != nil {
				return err
			}
			return s.enforce(ctx)
		},
	}.Run(ctx)
	if errors.Is(err, maintain.ErrNothingToPurge) {
		return purged, notFound("there is nothing to purge: no history is kept that %s was forced away from or deleted with, "+
			"so no other ref was searched for any; check its name", purged.Ref)
	}
	slog.Info("a ref was purged", "repo", r.Repo.Name, "ref", purged.Ref, "by", r.Who.Name, "err", err)
	if err != nil {
		return purged, purgedInPart(purged.Ref, err)
	}
	return purged, nil
}

func purgedInPart(ref string, err error) error {
	return unfinished("%s may be purged only in part; run the same command again once every shard is up: %v", ref, err)
}
