package api

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/refstore"
)

// An agreement is the last tip that a ref had both here and on a mirrored server. The cluster only keeps it, for package mirror.

// agreementBytes is what an agreement counts as beside its name.
const agreementBytes = 256

var serverName = regexp.MustCompile(`^[\w.-]{1,40}$`)

// agreements begins the names of the caller's agreements with the server that the path names. A mirror forces and deletes refs
// on their word. So administrators share theirs, and any other credential has its own.
func (r request) agreements() (prefix string, _ error) {
	server, keeper := r.http.PathValue("server"), "admin"
	if !serverName.MatchString(server) {
		return "", invalid("a server's name is up to 40 letters, digits, dots, dashes and underscores")
	}
	if r.Who.Access != auth.Admin {
		keeper = strconv.Quote(r.Who.Name)
	}
	return server + " " + keeper + " ", nil
}

func agreedTip(note *refdb.Record) (tip object.ID) {
	copy(tip[:], note.Body)
	return tip
}

func (s *server) listAgreements(ctx context.Context, r request) (Refs, error) {
	page := Refs{Refs: []Ref{}}
	limit, err := r.limit()
	if err != nil {
		return page, err
	}
	prefix, err := r.agreements()
	if err != nil {
		return page, err
	}
	asked := refstore.Range{Kind: refstore.KindAgreement, Repo: r.Repo.ID, Prefix: prefix, After: prefix + r.query("after"), Limit: limit + 1}
	for note, err := range s.ObjectDB.RefDB.Notes(ctx, asked) {
		if err != nil {
			return page, err
		}
		if len(page.Refs) == limit {
			page.Next = page.Refs[limit-1].Ref
			break
		}
		page.Refs = append(page.Refs, Ref{Ref: strings.TrimPrefix(note.Key.Name, prefix), ID: agreedTip(note)})
	}
	return page, nil
}

func (s *server) swapAgreement(ctx context.Context, r request) (Update, error) {
	var asked Swap
	if err := r.decode(&asked); err != nil {
		return Update{}, err
	}
	prefix, err := r.agreements()
	if err != nil {
		return Update{}, err
	}
	if err := checkRefName(r.ref()); err != nil {
		return Update{}, err
	}
	if !r.Who.MayChange(r.Repo.ID, r.ref()) {
		return Update{}, gateway.Problemf(http.StatusForbidden, "this credential may not change %s", r.ref())
	}
	if !s.Gateway.Catalog.State().Version.Writes(cluster.Format4) {
		return Update{}, gateway.Problemf(http.StatusPreconditionFailed, "the cluster keeps no agreements until `coppice upgrade finish`")
	}
	key := refstore.Key{Kind: refstore.KindAgreement, Repo: r.Repo.ID, Name: prefix + r.ref()}
	if err := s.Gateway.Quotas.Account(r.Who).Take(quota.Bytes, int64(agreementBytes+len(key.Name))); err != nil {
		return Update{}, err
	}
	return Update{r.ref(), asked.Old, asked.New}, checks.Retry(ctx, func() error {
		notes, err := s.ObjectDB.RefDB.ReadNotes(ctx, key)
		if err != nil || agreedTip(notes[0]) == asked.New {
			return err
		}
		if tip := agreedTip(notes[0]); tip != asked.Old {
			return conflict("the agreement on %s is at %s", r.ref(), tip)
		}
		step := refstore.Step{Key: key, Expect: notes[0].Version, Delete: asked.New.IsZero()}
		if !step.Delete {
			note := refdb.Record{Kind: refdb.Note, Time: clock.Now(), Body: asked.New[:]}
			step.Put = note.Encode()
		}
		_, err = s.ObjectDB.RefDB.SwapNotes(ctx, s.Gateway.Permit(r.Call), step)
		return err
	})
}
