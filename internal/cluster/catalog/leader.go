package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	methodCommit   rpc.Method = "catalog.commit"
	methodFollow   rpc.Method = "catalog.follow"
	methodLocate   rpc.Method = "catalog.locate"
	methodAnnounce rpc.Method = "catalog.announce"
	methodPing     rpc.Method = "catalog.ping"

	// pollPeriod is how long the leader holds a node's request when there is nothing to tell. The
	// requests are the cluster's only heartbeat.
	pollPeriod = 5 * time.Second
)

var errNotLeader = rpc.NewError("catalog.not_leader", "that node does not lead the catalog group")

// question asks the leader what has changed.
type question struct {
	Addr string
	From head
	// Wait holds the question until there is a change. Otherwise the answer is linearizable.
	Wait bool `json:",omitempty"`
	// Uncalled means that the node knows that its peers cannot call it, or that its disk has failed.
	Uncalled bool `json:",omitempty"`
	// Release is the node's cluster.Release.
	Release int `json:",omitempty"`
	// Rest asks for more of a whole copy.
	Rest *cursor `json:",omitempty"`
}

type answer struct {
	Change change
	// Rest is set if the rows of a whole copy go on, and More if there are later changes.
	Rest *cursor `json:",omitempty"`
	More bool    `json:",omitempty"`
}

// leader serves the catalog, for as long as this node leads the catalog group.
type leader struct {
	host      *etcdgroup.Host
	replica   *replica
	followers followers
	// committing makes commits take turns, since each is conditional on the one before.
	committing sync.Mutex
}

// store fails unless this node leads, and any recovery of the group is finished.
func (l *leader) store(ctx context.Context) (store, *etcdgroup.Member, error) {
	s, member, err := l.rawStore()
	if err == nil && s.recovering(ctx) {
		return store{}, nil, errNotLeader
	}
	return s, member, err
}

func (l *leader) rawStore() (store, *etcdgroup.Member, error) {
	if member := l.host.Member(etcdgroup.Catalog); member != nil && member.Leads() {
		if etcd := member.Server(); etcd != nil {
			return store{etcd}, member, nil
		}
	}
	return store{}, nil, errNotLeader
}

func (l *leader) commit(ctx context.Context, p proposal) (change, error) {
	made, err := l.write(ctx, p)
	if err != nil {
		return change{}, err
	}
	l.followers.announce()
	if !p.Advance {
		l.followers.await(ctx, l.replica.State(), made.Revision)
	}
	return change{head: made.head}, nil
}

func (l *leader) write(ctx context.Context, p proposal) (change, error) {
	l.committing.Lock()
	defer l.committing.Unlock()
	for {
		s, member, err := l.store(ctx)
		if err != nil && p.term != 0 {
			err = errDeposed
		}
		if err != nil {
			return change{}, err
		}
		at, version, err := s.head(ctx, true)
		if err != nil {
			return change{}, err
		}
		// A quorum has just confirmed the head. So a successor's first change, if there is one, comes later and fails this write.
		if p.term != 0 && member.LeadingTerm() != p.term {
			return change{}, errDeposed
		}
		if branch := s.etcd.Branch(); branch > at.Branch {
			if err := s.beginBranch(ctx, at, version, branch); err != nil {
				return change{}, err
			}
			l.followers.announce()
			continue
		}
		// An earlier try may have been applied, and its reply lost.
		var made change
		cleared := p.Base // No change up to this revision is a rival.
		_, err = s.log(ctx, p.Base+1, func(c change) bool {
			if c.Revision == cleared+1 && !slices.ContainsFunc(c.Rows, p.isRival) {
				cleared++
			}
			made = c
			return c.Stamp != p.Stamp
		})
		if err != nil || made.Revision > 0 && made.Stamp == p.Stamp {
			return made, err
		}
		if p.Adds != "" && cleared != at.Revision {
			return change{}, errConflict
		}
		// The write is conditional on the head, which a revocation would move.
		if err := s.requireStanding(ctx, p.By); err != nil {
			return change{}, err
		}
		next, err := at.next(p)
		if err != nil {
			return change{}, err
		}
		write := s.writeBriefly
		if p.term != 0 { // It must not be told errDeposed after a write that may yet apply.
			write = s.write
		}
		if written, err := write(ctx, at, version, next); written || err != nil {
			return next, err
		}
	}
}

func (l *leader) follow(ctx context.Context, q question) (answer, error) {
	got, err := l.answer(ctx, q)
	if s, _, deposed := l.rawStore(); deposed == nil && err == nil {
		got.Change.Seen = s.etcd.Sighting()
	}
	return got, err
}

func (l *leader) answer(ctx context.Context, q question) (answer, error) {
	s, member, err := l.store(ctx)
	if err != nil {
		return answer{}, err
	}
	questions.Inc()
	if q.Rest != nil {
		rows, rest, err := s.page(ctx, *q.Rest)
		return answer{Change: change{Rows: rows}, Rest: rest}, err
	}
	if q.Wait {
		deposed, news := member.Changed(), l.followers.hear(q)
		if at, _, err := s.head(ctx, false); err == nil && at == q.From {
			select {
			case <-news:
			case <-time.After(pollPeriod):
			case <-deposed:
				return answer{}, errNotLeader
			case <-ctx.Done():
				l.followers.lose(q.Addr)
				return answer{}, ctx.Err()
			}
		}
		if s, _, err = l.store(ctx); err != nil {
			return answer{}, err
		}
		if next, ok, err := s.since(ctx, q.From); ok || err != nil {
			return next, err
		}
	}
	return freshAnswer(ctx, s, q.From)
}

// freshAnswer checks with a quorum first, so that a deposed leader cannot set a node back.
func freshAnswer(ctx context.Context, s store, from head) (answer, error) {
	at, version, err := s.head(ctx, true)
	if err != nil || at == from {
		return answer{Change: change{head: at}}, err
	}
	if next, ok, err := s.since(ctx, from); ok || err != nil {
		return next, err
	}
	rows, rest, err := s.page(ctx, cursor{Version: version})
	return answer{Change: change{head: at, Whole: true, Rows: rows}, Rest: rest}, err
}
