package api

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/packstore"
)

// Lost is some refs that rest on lost packs, in the order in which to salvage them. Next is the `after` of the next page, if any.
type Lost struct {
	Lines []LostLine `json:"lines"`
	Next  string     `json:"next,omitempty"`
}

// LostLine is a line that has lost packs, or borrows some.
type LostLine struct {
	Ref  string `json:"ref"`
	Line string `json:"line"`
	// Rank is zero for a private line. No line rests on another of the same rank, so those may be salvaged at once.
	Rank line.Rank `json:"rank"`
	// Programs that could also mend in place go by these three. Salvage is always true, and the others false.
	Salvage  bool `json:"salvage"`
	Former   bool `json:"former"`
	Borrowed bool `json:"borrowed"`
}

// Wanted says what to send to mend a line: all that Wants reach, less what Haves do. Extras are
// more wants, which the sender may lack.
type Wanted struct {
	Wants  []string `json:"wants"`
	Extras []string `json:"extras"`
	Haves  []string `json:"haves"`
}

// Mended answers a salvage. More is always false.
type Mended struct {
	More bool `json:"more"`
}

// LogPacks names lost packs of the ref log, which are to be given up.
type LogPacks struct {
	Packs []string `json:"packs"`
}

// GivenUp is the packs of the ref log that were given up.
type GivenUp struct {
	// UpTo has, for each, a time up to which it held some refs' entries.
	UpTo []time.Time `json:"up_to"`
	// Refusal says why some lost pack was not given up, if so.
	Refusal string `json:"refusal,omitempty"`
}

// Bucket is the cluster's bucket. An *s3.Bucket is one.
type Bucket interface {
	Adopt(ctx context.Context) error
}

// untimed is document for a call that may read every ref, or take a long upload.
func untimed[T any](answer func(context.Context, request) (T, error)) handler {
	return func(w http.ResponseWriter, r request) error {
		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Time{})
		_ = control.SetWriteDeadline(time.Time{}) // The answer sets its own.
		result, err := answer(r.http.Context(), r)
		_, invalid := errors.AsType[*packfile.InvalidError](err)
		switch {
		case invalid, errors.Is(err, mend.ErrCannot):
			return gateway.Problemf(http.StatusUnprocessableEntity, "%v", err)
		case errors.Is(err, refdb.ErrNoLine):
			return notFound("there is no such line")
		case errors.Is(err, refdb.ErrOutdated), errors.Is(err, refdb.ErrMoved), errors.Is(err, packstore.ErrGone):
			return conflict("packs were moved or lost meanwhile; try again")
		case err != nil:
			return err
		}
		send(w, http.StatusOK, result)
		return nil
	}
}

func (s *server) listLost(ctx context.Context, r request) (Lost, error) {
	list := s.Mender.Damaged
	if r.query("restorable") == "true" {
		list = s.Mender.DamagedPins
	}
	records, next, err := list(ctx, r.Repo, r.http.URL.Query().Get("after"))
	lost := Lost{Lines: []LostLine{}, Next: next}
	for _, record := range records {
		lost.Lines = append(lost.Lines, LostLine{Ref: record.Ref(), Line: record.Line.ID.String(), Rank: record.Line.Rank, Salvage: true})
	}
	return lost, err
}

// lineInPath gives a malformed id as one that no line has.
func lineInPath(r request) line.Name {
	name := line.Name{Ref: "refs/" + r.http.PathValue("ref")}
	id, _ := hex.DecodeString(r.http.PathValue("line"))
	copy(name.ID[:], id)
	return name
}

func (s *server) readWanted(ctx context.Context, r request) (Wanted, error) {
	wanted, err := s.Mender.Wanted(ctx, r.Repo, lineInPath(r))
	spell := func(ids []object.ID) []string {
		texts := make([]string, len(ids))
		for i, id := range ids {
			texts[i] = id.String()
		}
		return texts
	}
	return Wanted{spell(wanted.Wants), spell(wanted.Extras), spell(wanted.Haves)}, err
}

func (s *server) salvageRef(ctx context.Context, r request) (Mended, error) {
	return Mended{}, s.Mender.Salvage(ctx, r.Repo, lineInPath(r), r.http.Body)
}

func (s *server) writeOff(ctx context.Context, r request) (struct{}, error) {
	return struct{}{}, s.Mender.WriteOff(ctx, r.Repo)
}

func (s *server) giveUpLog(ctx context.Context, r request) (GivenUp, error) {
	return s.giveUpChosen(ctx, r, func(packstore.Name) bool { return true })
}

func (s *server) giveUpLogPacks(ctx context.Context, r request) (GivenUp, error) {
	if err := r.readBody(); err != nil { // An untimed handler is not buffered.
		return GivenUp{}, err
	}
	var named LogPacks
	if err := r.decode(&named); err != nil {
		return GivenUp{}, err
	}
	return s.giveUpChosen(ctx, r, func(name packstore.Name) bool { return slices.Contains(named.Packs, name.String()) })
}

func (s *server) giveUpChosen(ctx context.Context, r request, chosen func(packstore.Name) bool) (GivenUp, error) {
	missing, err := s.Mender.GiveUpLog(ctx, r.Repo, s.Catalog.State(), s.Disks, chosen)
	given := GivenUp{UpTo: append([]time.Time{}, missing...)}
	if err != nil && len(missing) > 0 { // The caller must still hear of those.
		given.Refusal, err = err.Error(), nil
	}
	return given, err
}

func (s *server) adoptBucket(ctx context.Context, _ request) (struct{}, error) {
	if err := s.Bucket.Adopt(ctx); err != nil {
		return struct{}{}, conflict("the bucket cannot be used: %v", err)
	}
	return struct{}{}, nil
}
