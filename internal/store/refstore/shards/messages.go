package shards

import (
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

// method is a kind of call to a shard. Its own messages are the bodies of a request and a reply.
type method struct {
	name rpc.Method
	// bulk replies may be large, and must not delay small ones.
	bulk bool
	// linearizable calls see every write that was acknowledged before they began.
	linearizable bool
	// poll is how long a healthy member may hold the call back.
	poll time.Duration
	// once calls are not repeated, so to abandon one is to make its outcome unknown.
	once bool
	// anyEra calls reach even a recovered shard that has yet to learn which slots it owns.
	anyEra bool
}

var (
	methodRead    = method{name: "refs.read", linearizable: true, anyEra: true}
	methodSwap    = method{name: "refs.swap", once: true}
	methodMirror  = method{name: "refs.mirror", linearizable: true}
	methodChanges = method{name: "refs.changes", linearizable: true}
	methodPing    = method{name: "refs.ping"}
	methodScan    = method{name: "refs.scan", bulk: true, linearizable: true}
	methodWatch   = method{name: "refs.watch", bulk: true, poll: watchPoll}
	methodRaise   = method{name: "refs.raise"}
	methodReport  = method{name: "refs.report"}
	methodStats   = method{name: "refs.stats", poll: time.Second}
	methodReceive = method{name: "refs.receive"}
	methodFollow  = method{name: "refs.follow", bulk: true}
	methodFreeze  = method{name: "refs.freeze"}
	methodRelease = method{name: "refs.release", poll: everyMemberTimeout}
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
	// claim, if made, must be confirmed before the reply is believed.
	claim leaderClaim
}

func (h *heading) fields(c *message.Codec) {
	message.Bool(c, 1, &h.leads)
	message.Int(c, 2, &h.epoch)
	message.Int(c, 3, &h.policy)
	message.Embed(c, 5, h.claim.fields)
}

// request is the envelope of every call to a shard.
type request struct {
	shard cluster.ShardID
	body  []byte
	// confirms says that the caller will confirm a claim, which spares a leader its barrier.
	confirms bool
}

func (r *request) fields(c *message.Codec) {
	message.Int(c, 1, &r.shard)
	message.Bytes(c, 3, &r.body)
	message.Bool(c, 4, &r.confirms)
}

// response is the envelope of every reply, encoded. The body goes in as soon as it is known, while the
// view that it was read from is open, and the heading goes in last.
type response []byte

func (r *response) setBody(body message.Fields) { r.add(1, body) }
func (r *response) setHeading(h heading)        { r.add(2, h.fields) }
func (r *response) add(n message.Number, fields message.Fields) {
	*r = message.Append(*r, func(c *message.Codec) { message.Embed(c, n, fields) })
}

func (r response) open() (body []byte, h heading, err error) {
	err = message.Decode(r, func(c *message.Codec) {
		message.Bytes(c, 1, &body)
		message.Embed(c, 2, h.fields)
	})
	return body, h, err
}

// ignored is the schema of a body that the caller has no use for.
func ignored(*message.Codec) {}

func fenceFields(f *refstore.Fence, c *message.Codec) {
	message.Int(c, 1, &f.Packs)
	message.Int(c, 2, &f.Lines)
	message.Int(c, 3, &f.Names)
	message.Int(c, 4, &f.Clock)
	message.Int(c, 5, &f.Policy)
	message.Int(c, 6, &f.Tags)
}

func keyFields(k *refstore.Key, c *message.Codec) {
	message.Int(c, 1, &k.Kind)
	message.Int(c, 2, &k.Repo)
	message.Text(c, 3, &k.Name)
}

// stateFields is an entry without its key.
func stateFields(e *refstore.Entry, c *message.Codec) {
	message.Int(c, 2, &e.Version)
	message.Bytes(c, 3, &e.Value)
}

func entryFields(e *refstore.Entry, c *message.Codec) {
	message.Nested(c, 1, &e.Key, keyFields)
	stateFields(e, c)
}

type readRequest []refstore.Query

func (r *readRequest) fields(c *message.Codec) {
	message.List(c, 1, (*[]refstore.Query)(r), func(q *refstore.Query, c *message.Codec) {
		message.Nested(c, 1, &q.Key, keyFields)
		message.Int(c, 2, &q.HeadBytes)
		message.Int(c, 3, &q.Known)
	})
}

func encodeQueries(queries readRequest) []byte {
	return message.Append(make([]byte, 0, 64*len(queries)), queries.fields)
}

// readReply has an answer for each query.
type readReply []readAnswer

// readAnswer is a key's state if the shard owns its slot, and otherwise the shard to ask instead.
type readAnswer struct {
	owned bool
	entry refstore.Entry
	peer  cluster.ShardID
}

func (r *readReply) fields(c *message.Codec) {
	message.List(c, 1, (*[]readAnswer)(r), func(a *readAnswer, c *message.Codec) {
		message.Bool(c, 1, &a.owned)
		stateFields(&a.entry, c)
		message.Int(c, 4, &a.peer)
	})
}

type swapRequest struct{ refstore.Txn }

func (r *swapRequest) fields(c *message.Codec) {
	message.Nested(c, 1, &r.Relies, fenceFields)
	message.List(c, 2, &r.Steps, func(step *refstore.Step, c *message.Codec) {
		message.Nested(c, 1, &step.Key, keyFields)
		message.Int(c, 2, &step.Expect)
		message.Bool(c, 3, &step.Delete)
		message.OptionalBytes(c, 4, &step.Put)
	})
	message.Bytes(c, 3, &r.After)
}

func encodeTxn(txn refstore.Txn) []byte {
	return message.Append(make([]byte, 0, txn.Size()+32*len(txn.Steps)+len(txn.After)+32), (&swapRequest{txn}).fields)
}

type raiseRequest struct{ watermark refstore.Fence }

func (r *raiseRequest) fields(c *message.Codec) { message.Nested(c, 1, &r.watermark, fenceFields) }

// inquireRequest names the recovered shard that asks.
type inquireRequest struct{ recovered cluster.ShardID }

func (r *inquireRequest) fields(c *message.Codec) { message.Int(c, 1, &r.recovered) }

// verdict is how a swap ended. Only applied and unknown may have written anything. A caller takes any
// value that it has not heard of for unknown.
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
	// unmet: what had to come before the swap was not seen in time.
	unmet
)

var verdictNames = [...]string{
	"unknown", "applied", "conflict", "fenced", "moved", "busy", "full", "overtaken", "unmet",
}

// swapReply is a verdict, with whichever field explains it.
type swapReply struct {
	verdict   verdict
	version   refstore.Version
	current   []refstore.Entry
	watermark refstore.Fence
	peer      cluster.ShardID
}

func (s *swapReply) fields(c *message.Codec) {
	message.Int(c, 1, &s.verdict)
	message.Int(c, 2, &s.version)
	message.List(c, 3, &s.current, entryFields)
	message.Nested(c, 4, &s.watermark, fenceFields)
	message.Int(c, 5, &s.peer)
}
