package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/lobby"
)

// Every handshake and every request takes a turn at the gate, which paces them by the cores (admit.Gate). A Git command can be
// shed only at its handshake or its first request.

// stage says whether a call is the first of a Git command. That is always an advertisement, so it can be told on any
// connection and at any node.
//
// A landing is the last work to be shed, but Git does not say what it will push until it has the advertisement. So that of a
// caller who has lately landed a change counts as begun.
func (c *Call) stage() admit.Stage {
	admission := c.permits.gateway.admission
	switch c.op {
	case opAdvertiseFetch:
		return admission.overload.StageOf(c.Who.ID)
	case opAdvertisePush:
		if _, lands := admission.landers.GetIfPresent(c.caller()); !lands {
			return admission.overload.StageOf(c.Who.ID)
		}
	}
	return admit.Begun
}

// isGit reports whether the call is in Git's own protocol.
func (c *Call) isGit() bool {
	return slices.Contains([]string{opAdvertisePush, opPush, opAdvertiseFetch, opListRefs, opFetch}, c.op)
}

func (c *Call) isLFS() bool {
	return slices.Contains([]string{opLFS, opLFSUpload, opLFSDownload}, c.op)
}

// passGate waits for the call's turn.
func (c *Call) passGate(ctx context.Context) error {
	stage := c.stage()
	switch {
	case c.isGit(), c.isLFS(), c.op == opDownload:
	case c.Who.Access == auth.Admin:
		return nil // They may be coming to end an overload.
	default:
		stage = admit.New // A call to the API is a whole command.
	}
	if c.isGit() {
		c.permits.uncount = c.permits.gateway.admission.overload.Enter(c.Who.ID, stage)
	}
	leave, err := admit.Cores.Request(ctx, c.caller(), stage)
	if err != nil {
		return err
	}
	c.permits.onEnd(leave)
	if time.Since(c.start) > recheckInterval {
		return c.abandoned(ctx)
	}
	return nil
}

// A handshake does not say that it is for a probe of health. So an address that has probed has probeRate handshakes a second
// that are never shed.
const maxProbers, probeRate = 256, 10

var probers = otter.Must(&otter.Options[string, *rate.Limiter]{MaximumSize: maxProbers})

// NoteProbe is told of each request that asks how the node is.
func NoteProbe(r *http.Request) {
	if r.TLS != nil {
		probers.SetIfAbsent(lobby.SeatOf(r.Context()).Network(), rate.NewLimiter(probeRate, probeRate))
	}
}

// admitHello comes before any cryptography. A probe seldom offers the same protocols and ciphers as Git does, so it has turns of
// its own even at an address from which an overload comes.
func admitHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	ctx, stage := hello.Context(), admit.New
	seat := lobby.SeatOf(ctx)
	who := admit.Caller{Credential: seat.Network(), User: strings.Join(hello.SupportedProtos, " ") + strconv.Itoa(len(hello.CipherSuites))}
	if allowance, probes := probers.GetIfPresent(who.Credential); probes && allowance.Allow() {
		who, stage = admit.Caller{Credential: "probes", User: who.Credential}, admit.Begun
	}
	if err := awaitHandshake(ctx, seat, who, stage, headerTimeout); err != nil {
		return nil, err
	}
	return http2.admit(hello)
}

// awaitHandshake waits at the gate, and then gives a stranger some time to show a credential.
func awaitHandshake(ctx context.Context, seat *lobby.Seat, who admit.Caller, stage admit.Stage, timeout time.Duration) error {
	began := time.Now()
	if err := admit.Cores.Handshake(ctx, who, stage); err != nil {
		return err
	}
	if time.Since(began) > recheckInterval && HasHungUp(seat.Conn) {
		return net.ErrClosed
	}
	return seat.Conn.SetDeadline(time.Now().Add(timeout))
}
