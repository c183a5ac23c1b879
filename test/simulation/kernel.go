package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/simulation/bubble"
	"coppice.dev/coppice/test/simulation/network"
)

// A sync takes between these two, as on a good SSD. So a node can be stopped between a write and what follows it.
const minSync, maxSync = 300 * time.Microsecond, 1500 * time.Microsecond

// clientHost is where the clients run, and the scenario.
var clientHost = netip.MustParseAddr("10.0.1.1")

// currentLife returns the life of a node that the caller is part of, or nil.
func currentLife() *life {
	if p := bubble.Current(); p != nil {
		return p.Value.(*life)
	}
	return nil
}

// kernel is the operating system of every host.
type kernel struct{ *network.Network }

func (k kernel) Dial(ctx context.Context, address string) (net.Conn, error) {
	from := clientHost
	if l := currentLife(); l != nil {
		from = l.node.Host
	}
	return k.Network.Dial(ctx, from, address)
}

func (kernel) Sync() {
	if l := currentLife(); l != nil {
		time.Sleep(minSync + rand.N(maxSync-minSync) + time.Duration(l.node.syncTime.Load()))
	}
}

func ownVariables() *sync.Map {
	if l := currentLife(); l != nil {
		return &l.variables
	}
	return nil
}

// logs sends each line to its writer's log, with the time on the record's clock. So `sort -n` merges logs and the schedule.
type logs struct {
	clock   *record.Writer
	clients io.Writer
}

func (w logs) Write(line []byte) (int, error) {
	name, to := "clients", w.clients
	if l := currentLife(); l != nil {
		name, to = l.node.Name, l.node.log
	}
	_, err := fmt.Fprintf(to, "%9.4f %s %s", w.clock.Now().Seconds(), name, line)
	return len(line), err
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}
