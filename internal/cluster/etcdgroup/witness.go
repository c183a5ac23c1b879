package etcdgroup

import (
	"context"
	"io"
	"net/http"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A member whose memory was taken back must hear of that before it votes (rpc/count.go). Calls carry the count that shows it, and this
// file has etcd's requests and replies carry it too. A stream needs it only as it begins: TLS ends one that has been used since the snapshot.

const countHeader = "Coppice-Count"

// countedTransport checks the count in each reply before etcd reads that.
type countedTransport struct {
	http.RoundTripper
	creds *rpc.Credentials
}

// RoundTrip implements http.RoundTripper.
func (t countedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(countHeader, t.creds.CountAt(r.URL.Host))
	response, err := t.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if err := t.creds.HearCount(*response.TLS, response.Header.Get(countHeader)); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// askingFirst is for the messages that etcd posts, as it does while a stream is down. The reply would bring the count too late.
type askingFirst struct{ countedTransport }

// RoundTrip implements http.RoundTripper.
func (t askingFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	probe, err := http.NewRequestWithContext(r.Context(), http.MethodGet, peerURL(r.URL.Host)+rafthttp.ProbingPrefix, nil)
	var response *http.Response
	if err == nil {
		response, err = t.countedTransport.RoundTrip(probe)
	}
	if err != nil {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, err
	}
	_, _ = io.Copy(io.Discard, response.Body) // So the connection is used again.
	response.Body.Close()
	return t.countedTransport.RoundTrip(r)
}

// exchangeCounts is the other end of a countedTransport.
func exchangeCounts(creds *rpc.Credentials, w http.ResponseWriter, r *http.Request) error {
	err := creds.HearCount(*r.TLS, r.Header.Get(countHeader))
	w.Header().Set(countHeader, creds.CountFor(*r.TLS))
	return err
}

// keepWitnesses calls each node with which this one shares a group, unless the two have just talked. Two followers would otherwise
// never hear from each other, and they are the two that elect the next leader.
func (h *Host) keepWitnesses(ctx context.Context) {
	for counts := map[string]string{}; wait.Beat(ctx, timeouts.Probe); {
		round, cancel := context.WithTimeout(ctx, timeouts.Probe)
		var calling sync.WaitGroup
		peers := h.fellowMembers()
		for addr := range peers {
			if h.creds.CountAt(addr) == counts[addr] {
				calling.Go(func() { _, _ = h.client.Call(round, addr, methodGreet, nil) }) // The next will do.
			}
		}
		calling.Wait()
		cancel()
		clear(counts)
		for addr := range peers {
			counts[addr] = h.creds.CountAt(addr)
		}
	}
}

func (h *Host) fellowMembers() map[string]bool {
	addrs := map[string]bool{}
	for _, m := range h.Members() {
		if e := m.engine.Load(); e != nil {
			for _, member := range e.members() {
				addrs[member.Addr] = true
			}
		}
	}
	delete(addrs, h.addr)
	return addrs
}
