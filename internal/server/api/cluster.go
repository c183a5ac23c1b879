package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/support/audit"
)

// Cluster is what an operator can ask of the nodes. A *catalog.Agent is one.
type Cluster interface {
	Status(ctx context.Context) catalog.Status
	Remove(ctx context.Context, node string) error
	Keep(ctx context.Context, node string) error
	CanStop(ctx context.Context, node string) error
	Reserve(ctx context.Context, node string, while time.Duration) error
	Admit(ctx context.Context, node string) error
	FinishUpgrade(ctx context.Context) (cluster.Version, error)
	Resume(ctx context.Context, group string, by auth.Issue) (without []string, err error)
	Recover(ctx context.Context, group, keep string) (survivor string, err error)
}

// Leaving says whether a node is being drained.
type Leaving struct {
	Node    string `json:"node"`
	Leaving bool   `json:"leaving"`
}

// Stoppable is a node that may be stopped now.
type Stoppable struct {
	Node string `json:"node"`
}

// Reservation asks for the sole right to stop a node.
type Reservation struct {
	For Duration `json:"for"`
}

// Admitted is a removed node that may join again.
type Admitted struct {
	Node string `json:"node"`
}

// Resumed is a group that is not stuck. Without names the nodes that it had been waiting for, if it was.
type Resumed struct {
	Group   string   `json:"group"`
	Without []string `json:"without,omitempty"`
}

// Recovery asks for a stuck group to be restarted. A node's own copy of the catalog cannot allow that: it may have
// missed the token's revocation, which the recovery could then undo. So either the catalog group vouches for the
// token, or Key shows that the caller has the cluster's secret.
type Recovery struct {
	Key string `json:"key,omitempty"`
	// Keep names a node that has the history to go on with, if there are two. CatalogOf is another name for it.
	Keep      string `json:"keep,omitempty"`
	CatalogOf string `json:"catalog_of,omitempty"`
}

// Recovered is a group that runs again, from the copy on one node.
type Recovered struct {
	Group    string `json:"group"`
	Survivor string `json:"survivor,omitempty"`
	// SlotsGivenUp is set in place of Survivor once the group has been let serve without its lost slots.
	SlotsGivenUp int `json:"slots_given_up,omitempty"`
}

func (s *server) removeNode(ctx context.Context, r request) (Leaving, error) {
	name := r.http.PathValue("node")
	return Leaving{name, true}, nodeProblem(name, s.Cluster.Remove(ctx, name))
}

func (s *server) keepNode(ctx context.Context, r request) (Leaving, error) {
	name := r.http.PathValue("node")
	return Leaving{name, false}, nodeProblem(name, s.Cluster.Keep(ctx, name))
}

func (s *server) canStopNode(ctx context.Context, r request) (Stoppable, error) {
	name := r.http.PathValue("node")
	return Stoppable{name}, nodeProblem(name, s.Cluster.CanStop(ctx, name))
}

func (s *server) reserveNode(ctx context.Context, r request) (Stoppable, error) {
	var asked Reservation
	if err := r.decode(&asked); err != nil {
		return Stoppable{}, err
	}
	if asked.For <= 0 {
		return Stoppable{}, invalid(`say how long the reservation may last, such as {"for": "10m"}`)
	}
	name := r.http.PathValue("node")
	return Stoppable{name}, nodeProblem(name, s.Cluster.Reserve(ctx, name, time.Duration(asked.For)))
}

func nodeProblem(name string, err error) error {
	if refusal, ok := errors.AsType[catalog.Refusal](err); ok {
		return conflict("%v", refusal)
	}
	if errors.Is(err, catalog.ErrNotFound) {
		return notFound("there is no node %.100q; `coppice status` lists them", name)
	}
	return err
}

func (s *server) admitNode(ctx context.Context, r request) (Admitted, error) {
	name := r.http.PathValue("node")
	err := s.Cluster.Admit(ctx, name)
	if errors.Is(err, catalog.ErrNotFound) {
		return Admitted{}, notFound("no node named %.100q is being kept out; a new node needs no admission", name)
	}
	return Admitted{name}, err
}

func (s *server) resumeGroup(ctx context.Context, r request) (Resumed, error) {
	group := r.http.PathValue("group")
	audit.Attempt(ctx, "resume", "group", group)
	without, err := s.Cluster.Resume(ctx, group, r.Who.Issue())
	switch {
	case errors.Is(err, catalog.ErrNotFound):
		return Resumed{}, noSuchGroup(group)
	case errors.Is(err, etcdgroup.ErrNotResumable), errors.Is(err, etcdgroup.ErrUnsettled):
		return Resumed{}, conflict("%v", err)
	case errors.Is(err, catalog.ErrRevoked):
		return Resumed{}, err
	}
	audit.Record(ctx, "resume", "group", group, err, "without", without)
	if err != nil {
		return Resumed{}, unfinished("outcome unknown: see `coppice status`, and run this again if the group is still stuck: %v", err)
	}
	return Resumed{group, without}, nil
}

func noSuchGroup(name string) error {
	return notFound("there is no group %.100q; `coppice status` lists them", name)
}

func (s *server) recoverGroup(ctx context.Context, r request) (Recovered, error) {
	var asked Recovery
	if r.http.ContentLength != 0 {
		if err := r.decode(&asked); err != nil {
			return Recovered{}, err
		}
	}
	if err := s.admitRecovery(r, asked); err != nil {
		return Recovered{}, err
	}
	group := r.http.PathValue("group")
	audit.Attempt(ctx, "recover", "group", group)
	survivor, err := s.Cluster.Recover(ctx, group, cmp.Or(asked.Keep, asked.CatalogOf))
	_, disputed := errors.AsType[*etcdgroup.Rivals](err)
	_, refused := errors.AsType[catalog.Refusal](err)
	switch {
	case errors.Is(err, catalog.ErrNotFound):
		return Recovered{}, noSuchGroup(group)
	case errors.Is(err, etcdgroup.ErrNotStuck), errors.Is(err, etcdgroup.ErrUnsettled), errors.Is(err, etcdgroup.ErrNoSurvivor), disputed, refused:
		return Recovered{}, conflict("%v", err)
	}
	audit.Record(ctx, "recover", "group", group, err, "survivor", survivor)
	if err != nil {
		return Recovered{}, unfinished("outcome unknown: the recovery may have begun, so see `coppice status`, "+
			"and run this again if the group is still stuck: %v", err)
	}
	return Recovered{Group: group, Survivor: survivor}, nil
}

func (s *server) admitRecovery(r request, asked Recovery) error {
	if asked.Key != "" {
		if !s.Catalog.Secrets().HasRecoveryKey(asked.Key) {
			return gateway.Problemf(http.StatusForbidden, "that is not this cluster's secret")
		}
		return nil
	}
	err := s.admitAfresh(r)
	if errors.Is(err, catalog.ErrUnavailable) {
		return gateway.Problemf(http.StatusForbidden, "the catalog group cannot say whether the token still stands, "+
			"so this needs the cluster's secret: run `coppice recover` with --secret-file")
	}
	return err
}

func (s *server) giveUpSlots(ctx context.Context, r request) (Recovered, error) {
	group := r.http.PathValue("group")
	audit.Attempt(ctx, "give up slots", "group", group)
	slots, err := s.Catalog.GiveUpSlots(ctx, group)
	if refusal, ok := errors.AsType[catalog.Refusal](err); ok {
		return Recovered{}, conflict("%v", refusal)
	}
	audit.Record(ctx, "give up slots", "group", group, err, "slots", slots)
	return Recovered{Group: group, SlotsGivenUp: slots}, err
}
