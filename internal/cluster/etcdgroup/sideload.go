package etcdgroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"coppice.dev/coppice/internal/support/stack"
)

// An entry may have sideloads: blobs that travel in its messages, and that each member stores outside its log. CockroachDB
// calls this sideloading. It replicates a blob in the same round as the write that names it, and writes it to each disk once.
//
// An entry that commits has its sideloads on a quorum, because a member that has the entry has those too, or knows
// that the entry is committed. Four rules keep that so, and test/model/sideload.pml fails without any one of them.
//
//   - A member syncs its log and the sideloads side by side, and acknowledges the entry only after both.
//   - A leader sends an entry without its sideloads only once it is committed.
//   - A member that starts cuts its log before the first uncommitted entry whose sideloads it never kept. It cannot have
//     acknowledged that entry. If it may have kept and lost them, see gaps.go.
//   - A node deletes no sideload of an entry that its disk does not know to be committed (holds.go).

// A Sideload is a blob, and a name that no other has.
type Sideload struct {
	Name string
	Data []byte
}

// Sideloads is where a node keeps them.
type Sideloads interface {
	// Keep returns once they are durable. It may be given one that it has already.
	Keep([]Sideload) error
	// Load returns nil for one that it never kept, or has deleted. It fails if it cannot tell.
	Load(name string) ([]byte, error)
}

// ErrSideloadLost is what Load gives for one that it lacks, and may have kept before it was emptied or damaged.
var ErrSideloadLost = errors.New("a sideload may have been lost")

// maxUnawaited bounds the writes that no entry has come to wait for, as when their messages were rejected (I7).
const maxUnawaited = 64

// maxCatchUpBytes bounds the sideloads of committed entries in one message (I7). A member misses the rest, and repair brings them later.
const maxCatchUpBytes = 32 << 20

// keeper stores the sideloads of one engine's entries.
type keeper struct {
	store Sideloads
	holds *holds
	// applied is how far the database was at the start. That may be beyond what the log knows to be committed.
	applied uint64
	// halt takes the member out of Raft. No message leaves once failed is set.
	halt   func(error)
	failed atomic.Bool
	// proposed has, by their names, the sideloads of this member's own proposals.
	proposed sync.Map

	mu      sync.Mutex
	writing []<-chan struct{}
	// gaps are those that the member has kept or been sent, until its disk knows that their entries are committed.
	gaps []gap
}

func (k *keeper) currentGaps() []gap {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.gaps)
}

func (k *keeper) hasGap(entry *raftpb.Entry) bool {
	return slices.ContainsFunc(k.currentGaps(), func(g gap) bool { return g.Entry == idOf(entry) })
}

func (k *keeper) addGap(g gap) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Contains(k.gaps, g) {
		k.gaps = append(k.gaps, g)
	}
}

func (k *keeper) forgetGaps(through uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.gaps = slices.DeleteFunc(k.gaps, func(g gap) bool { return g.Entry.Index <= through })
}

// keep begins to store some sideloads, and closes the channel when they are durable or the member has failed.
func (k *keeper) keep(sideloads []Sideload) <-chan struct{} {
	done := make(chan struct{})
	k.mu.Lock()
	k.writing = append(k.writing, done)
	k.mu.Unlock()
	stack.Go(func() {
		defer close(done)
		if err := k.store.Keep(sideloads); err != nil {
			k.fail(err)
		}
	})
	return done
}

// await waits for the writes that have begun, if they are more than so many.
func (k *keeper) await(moreThan int) {
	var begun []<-chan struct{}
	k.mu.Lock()
	if len(k.writing) > moreThan {
		begun, k.writing = k.writing, nil
	}
	k.mu.Unlock()
	for _, done := range begun {
		<-done
	}
}

func (k *keeper) fail(err error) {
	k.silence(fmt.Errorf("it cannot keep the packs that come with its log: %w", err))
}

// silence stops Raft, and has no more messages sent, so that nothing counts on what the disk lacks.
func (k *keeper) silence(why error) {
	k.failed.Store(true)
	k.halt(why)
}

// find returns the sideloads of an entry that is to be sent. A running member has kept them all, so one with no data has been deleted.
func (k *keeper) find(names []string) (found []Sideload, _ error) {
	for _, name := range names {
		if data, ok := k.proposed.Load(name); ok {
			found = append(found, Sideload{name, *data.(*[]byte)})
			continue
		}
		data, err := k.store.Load(name)
		if err != nil {
			return nil, err
		}
		found = append(found, Sideload{name, data})
	}
	return found, nil
}

// Commit puts a transaction through the log, and returns once this member has applied it. If it has sideloads, and this member
// turns out not to lead, the entry is lost.
func (s *Server) Commit(ctx context.Context, txn *PlainTxn, sideloads []Sideload) (Outcome, error) {
	if len(sideloads) == 0 {
		return s.e.propose(ctx, txn, nil)
	}
	k := s.e.keeper
	for i, blob := range sideloads {
		k.holds.beginProposal(blob.Name)
		k.proposed.Store(blob.Name, &sideloads[i].Data)
	}
	kept := k.keep(sideloads)
	reply, err := s.e.propose(ctx, txn, sideloads)
	last := s.e.node.lastIndex()
	for _, blob := range sideloads {
		k.holds.endProposal(blob.Name, last)
	}
	forget := func() {
		<-kept
		for i, blob := range sideloads {
			k.proposed.CompareAndDelete(blob.Name, &sideloads[i].Data)
		}
	}
	if err == nil {
		forget()
	} else {
		go forget() // The disk may be what has failed it.
	}
	return reply, err
}

// SameMembers returns a condition that fails unless the members have changed at most once since the transaction. Any quorum
// then includes a quorum of the voters that InStep returns next. It relies on reconcile, which adopts a plan before each change.
func (tx ReadTx) SameMembers() (Condition, error) {
	adopted, err := tx.Modified([]byte(planKey), 0)
	return Condition{[]byte(planKey), adopted}, err
}

// InStep returns the members' addresses, if this one leads, and all are voters that are sent each entry as it is proposed.
func (s *Server) InStep() (addrs []string) {
	for id, progress := range s.e.raft.Status().Progress {
		addr, known := s.AddrOf(id)
		isVoterInStep := !progress.IsLearner && progress.State == tracker.StateReplicate
		if !known || !isVoterInStep {
			return nil
		}
		addrs = append(addrs, addr)
	}
	return addrs
}
