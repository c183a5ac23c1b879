package etcdgroup

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var errForked = errors.New("its leader may lack entries that it has committed")

// commits is what a running member knows to be committed. Its Terms and Openings are stored in the database, and so outlast the log's
// compaction, and travel with each copy.
type commits struct {
	mu    sync.Mutex
	terms Terms
	last  entryID

	openings Openings
	// handed is the last entry that Raft has handed over. It begins each run at the log's last snapshot.
	handed entryID
}

func commitsOn(disk Progress) *commits {
	known := &commits{terms: disk.Terms.upTo(disk.Committed.Index), last: disk.Committed, openings: disk.Openings, handed: disk.first}
	if disk.Last.Index < known.last.Index { // The database is ahead, and a leader will send the rest of the log again.
		known.last = disk.Last
	}
	return known
}

func (c *commits) get() (Terms, entryID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.terms, c.last
}

func (c *commits) opened() Openings {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.openings
}

// note is told of each Ready before etcd is.
func (c *commits) note(ready raft.Ready) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if copied := ready.Snapshot.GetMetadata(); copied.GetIndex() > 0 {
		c.reach(entryID{copied.GetTerm(), copied.GetIndex()})
	}
	for _, entry := range ready.CommittedEntries {
		c.openings = c.openings.following(c.handed, entry)
		c.reach(idOf(entry))
	}
}

func (c *commits) reach(entry entryID) {
	c.handed = entry
	if entry.Index > c.last.Index {
		c.terms, c.last = c.terms.With(entry), entry
	}
}

// adopt takes the Terms and Openings of a copy from the leader, before Raft hears of it.
func (c *commits) adopt(copied Progress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if copied.Terms.lastTerm() > c.terms.lastTerm() {
		c.terms = copied.Terms
	}
	c.openings = c.openings.with(copied.Openings...)
}

// wouldSplice reports whether Raft would acknowledge an append that does not show the sender to have the last committed entry.
// Raft checks the entry before an append only if that is not below its commit index. A leader that has every committed entry
// begins above that, and never has to go back so far.
func (c *commits) wouldSplice(m *raftpb.Message) bool {
	_, last := c.get()
	isLast := func(entry *raftpb.Entry) bool { return idOf(entry) == last }
	return m.GetType() == raftpb.MsgApp && m.GetIndex() < last.Index && !slices.ContainsFunc(m.GetEntries(), isLast)
}

func (t Terms) encode() (row []byte) {
	for _, first := range t {
		row = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(row, first.Term), first.Index)
	}
	return appendChecksum(row, termsKey, row)
}

func decodeTerms(row []byte) (t Terms, _ error) {
	for rest := row; len(rest) >= 16; rest = rest[16:] {
		t = append(t, entryID{binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:])})
	}
	if !slices.Equal(row, t.encode()) {
		return nil, errors.New("the list of terms fails its checksum")
	}
	return t, nil
}
