package webhook

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// One worker sends an outbox's events, and may be the very one that cannot reach the receiver. So after a request that
// gets no answer it has some other worker post. It goes back to itself when that one fails, even with a status, since
// a receiver or a proxy may turn away only that worker.

const methodPost rpc.Method = "webhook.post"

// A poster does what post does.
type poster func(ctx context.Context, hook *cluster.Webhook, e event, body []byte) error

// parcel is what post needs.
type parcel struct {
	hook  cluster.Webhook
	event event
	body  []byte
}

func (p *parcel) fields(m *message.Codec) {
	message.Text(m, 1, &p.hook.URL)
	message.Text(m, 2, &p.hook.Secret)
	message.Text(m, 3, &p.event.name)
	message.Fixed(m, 4, p.event.id[:])
	message.Bytes(m, 5, &p.body)
}

// ServeRelay has a worker post for others.
func ServeRelay(server *rpc.Server) {
	server.Handle(methodPost, func(ctx context.Context, request []byte) ([]byte, error) {
		var p parcel
		if err := message.Decode(request, p.fields); err != nil {
			return nil, err
		}
		return nil, post(ctx, &p.hook, p.event, p.body)
	})
}

// postByRoute is a poster.
func (s *sender) postByRoute(ctx context.Context, hook *cluster.Webhook, e event, body []byte) error {
	relay := s.relay.Load()
	if relay == nil {
		err := post(ctx, hook, e, body)
		if errors.Is(err, errUnreached) {
			s.relay.CompareAndSwap(nil, s.otherWorker())
		}
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*answerWithin)
	defer cancel()
	_, err := s.Calls.CallBulk(ctx, relay.Addr, methodPost, message.Encode((&parcel{*hook, e, body}).fields))
	if err == nil {
		return nil
	}
	if !errors.Is(err, errRefused) {
		s.relay.CompareAndSwap(relay, nil)
	}
	return fmt.Errorf("%w (through %s)", err, relay.Name)
}

// otherWorker returns one at random, or nil.
func (s *Service) otherWorker() *cluster.Node {
	state := s.Catalog.State()
	others := slices.DeleteFunc(state.Working(cluster.RoleWorker), func(n cluster.Node) bool { return n.ID == s.Self })
	if len(others) == 0 {
		return nil
	}
	return &others[rand.N(len(others))]
}
