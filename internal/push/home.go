package push

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

const (
	methodBuild rpc.Method = "push.build"

	// homePatience is how long a gateway waits for a home before it builds the change itself.
	homePatience = 400 * time.Millisecond
	// A node builds this many of other gateways' pushes at once, for each core. It hands back the rest.
	guestsPerCore = 32
	// homeLife is how long a slot's home is remembered.
	homeLife = 5 * time.Second
)

var errNotAtHome = rpc.NewError("the branch's home cannot build this push")

// homes sends each push to a branch to the same gateway to be built. Checking a push reads every
// pack of the branch, and a node that wrote them has them on its disk and their objects in memory,
// where any other would fetch them one by one.
//
// A home only ever saves time. It writes a pack and no record, so the worst that a slow or paused
// one can do is leave an orphan; and if it fails for any reason, the gateway does the work itself.
type homes struct {
	pusher  *Pusher
	catalog cluster.Source
	client  *rpc.Client
	self    string
	guests  *semaphore.Weighted
	bySlot  [cluster.Slots]atomic.Pointer[home]
}

type home struct {
	addr   string
	chosen time.Time
}

// UseHomes has the Pusher, which is on the node at the address self, share its work with other
// gateways' Pushers. It must precede the first push.
func (s *Pusher) UseHomes(catalog cluster.Source, client *rpc.Client, server *rpc.Server, self string) {
	guests := semaphore.NewWeighted(int64(guestsPerCore * runtime.GOMAXPROCS(0)))
	s.homes = &homes{pusher: s, catalog: catalog, client: client, self: self, guests: guests}
	server.Handle(methodBuild, s.homes.serve)
}

func (h *homes) of(slot cluster.Slot) string {
	if known := h.bySlot[slot].Load(); known != nil && time.Since(known.chosen) < homeLife {
		return known.addr
	}
	chosen := &home{h.self, time.Now()}
	state := h.catalog.State()
	// Where every gateway has every pack on its own disk, the trip to a home costs what it saves.
	if gateways := state.Working(cluster.RoleGateway); len(gateways) > 0 && len(state.Nodes) > state.Replicas {
		chosen.addr = cluster.Rank(gateways, uint64(slot), 1)[0].Addr
	}
	h.bySlot[slot].Store(chosen)
	return chosen.addr
}

// try has a screened update built at its home, and swaps it. It may leave the update unsettled.
func (h *homes) try(ctx context.Context, p *push, u *update) {
	// Every gateway keeps a shared line at hand, and a hot one would swamp its home.
	if h == nil || u.settled || p.Pack == nil || p.Lenient || u.current.Exists() && u.current.Line.Shared() {
		return
	}
	addr := h.of(u.current.Key.Slot())
	if addr == h.self || !h.client.Healthy(addr) {
		return
	}
	watch := startWatch()
	p.saveLog(ctx, u)
	defer p.saveHints(ctx, u, nil)()

	brief, cancel := context.WithTimeout(ctx, homePatience)
	reply, err := h.client.Call(brief, addr, methodBuild, encodeGuest(p, u))
	cancel()
	var b build
	if err == nil {
		b, err = decodeBuilt(reply, u.current.Key)
	}
	if err != nil {
		builtAway.Inc()
		return
	}
	watch.lap(stageHome)
	_, err = p.swap(ctx, u, &b)
	p.conclude(ctx, u, err)
}

// serve builds another gateway's push. It gives no reasons: the gateway, which knows what its caller
// was shown, finds them for itself.
func (h *homes) serve(ctx context.Context, request []byte) ([]byte, error) {
	p, u, err := h.decodeGuest(request)
	if err != nil || !h.guests.TryAcquire(1) {
		return nil, errNotAtHome
	}
	defer h.guests.Release(1)
	watch := startWatch()
	if p.receive(ctx, []*update{u}) != nil {
		return nil, errNotAtHome
	}
	watch.lap(stageReceive)
	defer p.incoming.close()
	var b build
	defer b.close()
	if p.build(ctx, p.store.NewReader(p.Repo), u, &b) != nil {
		return nil, errNotAtHome
	}
	return encodeBuilt(&b), nil
}

func encodeGuest(p *push, u *update) []byte {
	record := u.current.Encode()
	w := make(wire.Writer, 0, len(p.Pack)+len(record)+256)
	w.Text(p.Repo.Name)
	w.Text(u.Ref)
	w.Fixed(u.Old[:])
	w.Fixed(u.New[:])
	w.Uint(uint64(u.current.Version))
	w.Bytes(record)
	w.Fixed(p.Pack)
	return w
}

func (h *homes) decodeGuest(request []byte) (*push, *update, error) {
	r := wire.NewReader(request)
	repo := h.catalog.State().Repos[r.Text()]
	if repo == nil {
		return nil, nil, errNotAtHome
	}
	u := &update{Update: protocol.Update{Ref: r.Text()}}
	r.Fixed(u.Old[:])
	r.Fixed(u.New[:])
	key := refstore.Key{Kind: refstore.KindRef, Repo: repo.ID, Name: u.Ref}
	var err error
	u.current, err = ledger.Decode(refstore.Entry{Key: key, Version: refstore.Version(r.Uint()), Value: r.Bytes()})
	p := h.pusher.begin(Request{Repo: repo, Commands: []protocol.Update{u.Update}, Pack: r.Rest()})
	return p, u, errors.Join(err, r.Err())
}

func encodeBuilt(b *build) []byte {
	var w wire.Writer
	w.Fixed(b.Peeled[:])
	w.Bool(b.forced)
	b.Line.Encode(&w)
	w.Uint(uint64(b.Positions))
	if b.Draft != nil {
		line.EncodeLocation(&w, b.Draft.Location())
	}
	return w
}

func decodeBuilt(reply []byte, key refstore.Key) (b build, err error) {
	r := wire.NewReader(reply)
	r.Fixed(b.Peeled[:])
	b.forced = r.Bool()
	b.Line = line.Decode(r, key.Repo, key.Slot(), key.Name)
	if b.Positions = int(r.Uint()); b.Positions > 0 {
		b.Draft = ledger.Written(line.DecodeLocation(r, key.Repo, key.Slot()))
	}
	return b, r.Done()
}
