package shards

import (
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

// method is a kind of call to a shard. A request is the shard's id, a witness and a body; a reply is a
// heading and a body.
type method struct {
	name rpc.Method
	// bulk replies may be large, and must not delay small ones.
	bulk bool
	// witnessed calls are frequent and need a barrier, so a follower's word is worth bringing.
	witnessed bool
	// poll is how long a healthy member may hold the call back.
	poll time.Duration
	// once calls are not repeated, so to abandon one is to make its outcome unknown.
	once bool
	// anyEra calls reach even a recovered shard that has yet to learn which slots it owns.
	anyEra bool
}

var (
	methodRead    = method{name: "refs.read", witnessed: true, anyEra: true}
	methodSwap    = method{name: "refs.swap", once: true}
	methodMirror  = method{name: "refs.mirror", witnessed: true}
	methodChanges = method{name: "refs.changes", witnessed: true}
	methodWitness = method{name: "refs.witness"}
	methodScan    = method{name: "refs.scan", bulk: true, witnessed: true}
	methodWatch   = method{name: "refs.watch", bulk: true, poll: watchPoll}
	methodRaise   = method{name: "refs.raise"}
	methodReport  = method{name: "refs.report"}
	methodStats   = method{name: "refs.stats", poll: time.Second}
	methodReceive = method{name: "refs.receive"}
	methodFollow  = method{name: "refs.follow", bulk: true}
	methodFreeze  = method{name: "refs.freeze"}
	methodRelease = method{name: "refs.release", poll: everyMemberPatience}
	methodInquire = method{name: "refs.inquire", anyEra: true}
	methodClaim   = method{name: "refs.claim", anyEra: true}
)

var (
	// errNotNow means that this member cannot answer and has changed nothing. Another may.
	errNotNow = rpc.NewError("refs.not_now", "this member cannot answer for its shard")
	// errCompacted means that the history asked for is gone.
	errCompacted = rpc.NewError("refs.compacted", "the shard has dropped that part of its history")
)

// heading is what a member says of itself in every reply.
type heading struct {
	leads bool
	// epoch is the shard's highest floor.
	epoch cluster.Epoch
	// policy is its highest floor of policy.
	policy int64
	// gap is the time that it asks for between one node's reads of shared lines.
	gap time.Duration
}

func (h heading) write(w *wire.Writer) {
	w.Bool(h.leads)
	w.Uint(uint64(h.epoch))
	w.Int(h.policy)
	w.Int(int64(h.gap))
}

func readHeading(r *wire.Reader) heading {
	return heading{r.Bool(), cluster.Epoch(r.Uint()), r.Int(), time.Duration(r.Int())}
}

func writeFence(w *wire.Writer, f refstore.Fence) {
	w.Uint(uint64(f.Packs))
	w.Uint(uint64(f.Lines))
	w.Uint(uint64(f.Names))
	w.Uint(uint64(f.Clock))
	w.Uint(uint64(f.Tags))
	w.Int(f.Policy)
}

func readFence(r *wire.Reader) refstore.Fence {
	epoch := func() cluster.Epoch { return cluster.Epoch(r.Uint()) }
	return refstore.Fence{Packs: epoch(), Lines: epoch(), Names: epoch(), Clock: epoch(), Tags: epoch(), Policy: r.Int()}
}

func writeKey(w *wire.Writer, k refstore.Key) {
	w.Byte(byte(k.Kind))
	w.Uint(uint64(k.Repo))
	w.Text(k.Name)
}

func readKey(r *wire.Reader) refstore.Key {
	return refstore.Key{Kind: refstore.Kind(r.Byte()), Repo: cluster.RepoID(r.Uint()), Name: r.Text()}
}

// writeState writes an entry without its key.
func writeState(w *wire.Writer, e refstore.Entry) {
	w.Uint(uint64(e.Version))
	w.Bytes(e.Value)
}

func readState(r *wire.Reader, key refstore.Key) refstore.Entry {
	e := refstore.Entry{Key: key, Version: refstore.Version(r.Uint()), Value: r.Bytes()}
	if len(e.Value) == 0 {
		e.Value = nil
	}
	return e
}

func writeEntries(w *wire.Writer, entries []refstore.Entry) {
	w.Len(len(entries))
	for _, e := range entries {
		writeKey(w, e.Key)
		writeState(w, e)
	}
}

func readEntries(r *wire.Reader) []refstore.Entry {
	entries := make([]refstore.Entry, r.Len())
	for i := range entries {
		entries[i] = readState(r, readKey(r))
	}
	return entries
}

// A read's request is its queries. Its reply has, for each, whether the shard owns the slot, and
// then the key's state or the shard to ask instead.
func encodeQueries(queries []refstore.Query) []byte {
	w := make(wire.Writer, 0, 64*len(queries)+1)
	w.Len(len(queries))
	for _, q := range queries {
		writeKey(&w, q.Key)
		w.Len(q.HeadBytes)
		w.Uint(uint64(q.Known))
	}
	return w
}

func readQueries(r *wire.Reader) []refstore.Query {
	queries := make([]refstore.Query, r.Len())
	for i := range queries {
		queries[i] = refstore.Query{Key: readKey(r), HeadBytes: int(r.Uint()), Known: refstore.Version(r.Uint())}
	}
	return queries
}

func encodeTxn(txn refstore.Txn) []byte {
	w := make(wire.Writer, 0, txn.Size()+32*len(txn.Steps)+32)
	writeFence(&w, txn.Relies)
	w.Len(len(txn.Steps))
	for _, step := range txn.Steps {
		writeKey(&w, step.Key)
		w.Uint(uint64(step.Expect))
		w.Bool(step.Delete)
		w.Bool(step.Put != nil)
		if step.Put != nil {
			w.Bytes(step.Put)
		}
	}
	return w
}

func readTxn(r *wire.Reader) refstore.Txn {
	txn := refstore.Txn{Relies: readFence(r), Steps: make([]refstore.Step, r.Len())}
	for i := range txn.Steps {
		txn.Steps[i] = refstore.Step{Key: readKey(r), Expect: refstore.Version(r.Uint()), Delete: r.Bool()}
		if r.Bool() {
			txn.Steps[i].Put = r.Bytes()
		}
	}
	return txn
}

// verdict is how a swap ended. Only applied and unknown may have written anything.
type verdict byte

const (
	unknown verdict = iota
	applied
	conflict
	fenced
	// moved: the shard does not own the slot.
	moved
	busy
	full
	// overtaken: what the swap was planned from changed before the log applied it. It is planned again.
	overtaken
)

var verdictNames = [...]string{
	"unknown", "applied", "conflict", "fenced", "moved", "busy", "full", "overtaken",
}

// swapReply is a verdict, with whichever field explains it.
type swapReply struct {
	verdict verdict
	version refstore.Version
	current []refstore.Entry
	floor   refstore.Fence
	peer    cluster.ShardID
}

func (s swapReply) write(w *wire.Writer) {
	w.Byte(byte(s.verdict))
	w.Uint(uint64(s.version))
	writeEntries(w, s.current)
	writeFence(w, s.floor)
	w.Uint(uint64(s.peer))
}

func readSwapReply(r *wire.Reader) swapReply {
	return swapReply{
		verdict(r.Byte()), refstore.Version(r.Uint()), readEntries(r), readFence(r), cluster.ShardID(r.Uint()),
	}
}
