// Package redial connects to hosts by name, and goes on doing so while name servers are slow or down.
//
// A dial's time limit includes its lookup, and is shorter than a resolver's wait for a silent server. So a Dialer remembers
// where each name last led. If a lookup is late or fails, it dials there, and looks the name up meanwhile. Its caller must
// check who answers, as TLS does.
package redial

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// A lookup that ends within headStart is gone by, as in any dial.
	headStart = 50 * time.Millisecond
	// lookupTimeout outlasts two silent name servers.
	lookupTimeout = 15 * time.Second
)

var errLateLookup = errors.New("the lookup of the name is late")

// Dialer is a net.Dialer with a memory, which has one address for each name that it has dialled.
type Dialer struct {
	net.Dialer
	places  sync.Map // host to *place
	lookups singleflight.Group
}

// place is where a name last led. Its context ends once the name leads elsewhere.
type place struct {
	ip      string
	current context.Context
	outdate context.CancelFunc
}

// DialContext is that of net.Dialer, for TCP.
func (d *Dialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || net.ParseIP(host) != nil {
		return d.Dialer.DialContext(ctx, network, addr)
	}
	byName, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	late := time.AfterFunc(headStart, func() {
		d.lookups.DoChan(host, func() (any, error) { return nil, d.lookUp(host) })
		if d.placeOf(host) != nil {
			giveUp(errLateLookup)
		}
	})
	defer late.Stop()
	traced := httptrace.WithClientTrace(byName, &httptrace.ClientTrace{DNSDone: func(httptrace.DNSDoneInfo) { late.Stop() }})
	conn, err := d.Dialer.DialContext(traced, network, addr)
	if err == nil {
		ip, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		d.remember(host, ip)
		return conn, nil
	}
	lookup, hasFailed := errors.AsType[*net.DNSError](err)
	isUnanswered := hasFailed && !lookup.IsNotFound || errors.Is(context.Cause(byName), errLateLookup)
	if !isUnanswered || d.placeOf(host) == nil {
		return nil, err
	}
	return d.dialPlace(ctx, network, host, port)
}

// dialPlace leaves an address as soon as there is a newer one, since the old one may be silent.
func (d *Dialer) dialPlace(ctx context.Context, network, host, port string) (net.Conn, error) {
	for {
		p := d.placeOf(host)
		try, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(p.current, cancel)
		conn, err := d.Dialer.DialContext(try, network, net.JoinHostPort(p.ip, port))
		hasMoved := !stop()
		cancel()
		if err == nil || !hasMoved {
			return conn, err
		}
	}
}

// lookUp outlasts the dial that asked for it, or else each dial would begin again with the silent server.
func (d *Dialer) lookUp(host string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	ips, err := d.Resolver.LookupHost(ctx, host)
	if p := d.placeOf(host); len(ips) > 0 && (p == nil || !slices.Contains(ips, p.ip)) {
		d.remember(host, ips[0])
	}
	return err
}

func (d *Dialer) placeOf(host string) *place {
	found, _ := d.places.Load(host)
	p, _ := found.(*place)
	return p
}

func (d *Dialer) remember(host, ip string) {
	if p := d.placeOf(host); p != nil && p.ip == ip {
		return
	}
	p := &place{ip: ip}
	p.current, p.outdate = context.WithCancel(context.Background())
	if old, had := d.places.Swap(host, p); had {
		old.(*place).outdate()
	}
}
