package nodes

import (
	"os"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

// batchWindow is an experiment: the number of puts in flight to a node, beyond which packs wait and
// then travel in one call, to be written in one batch.
var batchWindow, _ = strconv.Atoi(os.Getenv("TRY_BATCH"))

type outbox struct {
	mu       sync.Mutex
	inFlight int
	req      wire.Writer
	waiting  []func([]byte, error)
}

func (o *outbox) add(calls *rpc.Client, addr string, req []byte, done func([]byte, error)) {
	o.mu.Lock()
	o.req.Bytes(req)
	o.waiting = append(o.waiting, done)
	o.sendAndUnlock(calls, addr)
}

func (o *outbox) sendAndUnlock(calls *rpc.Client, addr string) {
	if o.inFlight >= batchWindow || len(o.waiting) == 0 {
		o.mu.Unlock()
		return
	}
	req, waiting := o.req, o.waiting
	o.req, o.waiting, o.inFlight = nil, nil, o.inFlight+1
	o.mu.Unlock()
	calls.Start(addr, methodPut, req, func(_ []byte, err error) {
		for _, done := range waiting {
			done(nil, err)
		}
		o.mu.Lock()
		o.inFlight--
		o.sendAndUnlock(calls, addr)
	})
}

func (d *Disk) putMany(packs *wire.Reader) error {
	batch := d.db.NewBatch()
	defer batch.Close()
	for packs.More() {
		r := wire.NewReader(packs.Bytes())
		name, size := readName(r), int64(r.Uint())
		_ = batch.Set(dataKey(name), r.Rest(), nil)
		_ = batch.Set(indexKey(name), Copy{Size: size}.entry(), nil)
		d.account(1, size)
	}
	return batch.Commit(pebble.Sync)
}
