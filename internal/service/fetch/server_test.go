package fetch_test

import (
	"bufio"
	"compress/gzip"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
)

// serveHTTP offers the repository over stateless HTTP, and returns its URL.
func (w *world) serveHTTP() string {
	server := httptest.NewServer(w)
	w.t.Cleanup(server.Close)
	return server.URL + "/demo.git"
}

func (w *world) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	version := protocol.Version(r.Header.Get("Git-Protocol"))
	if r.Method == http.MethodGet {
		out.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
		packets := protocol.NewWriter(out)
		protocol.WriteService(packets, "git-upload-pack")
		w.advertise(r.Context(), packets, version)
		return
	}
	body := io.Reader(r.Body)
	if r.Header.Get("Content-Encoding") == "gzip" {
		body = must(gzip.NewReader(body))
	}
	out.Header().Set("Content-Type", "application/x-git-upload-pack-result")
	w.serve(r.Context(), out, protocol.NewReader(body), version, true)
}

// serveStream offers it over git://, which holds a whole conversation on one stream as SSH does.
func (w *world) serveStream() string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	var running sync.WaitGroup
	running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			running.Go(func() {
				defer conn.Close()
				in := protocol.NewReader(bufio.NewReader(conn))
				_, greeting, _ := in.Packet()
				version := protocol.Version(strings.ReplaceAll(string(greeting), "\x00", ":"))
				w.advertise(w.t.Context(), protocol.NewWriter(conn), version)
				w.serve(w.t.Context(), conn, in, version, false)
			})
		}
	})
	w.t.Cleanup(func() { _ = listener.Close(); running.Wait() })
	return "git://" + listener.Addr().String() + "/demo.git"
}

func (w *world) listing(ctx context.Context) []protocol.Ref {
	refs := []protocol.Ref{{Name: "HEAD", ID: w.Record(trunk).Tip, Target: trunk}}
	for tip, err := range w.request(nil).Listed(ctx) {
		refs = append(refs, protocol.Ref{Name: must(tip, err).Ref, ID: tip.ID, Peeled: tip.Peeled})
	}
	return refs
}

func (w *world) advertise(ctx context.Context, packets *protocol.Writer, version int) {
	if version == 2 {
		protocol.WriteCapabilities(packets, protocol.Capabilities{"ls-refs", fetch.CapabilityV2})
	} else {
		a := protocol.NewAdvertiser(packets, append(protocol.Capabilities{"agent=coppice", fetch.CapabilityV0Stateless}, fetch.CapabilitiesV0...))
		for _, ref := range w.listing(ctx) {
			a.Ref(ref)
		}
		a.End()
	}
	_ = packets.Send()
}

// serve leaves errors to the client, which is told of them.
func (w *world) serve(ctx context.Context, out io.Writer, in *protocol.Reader, version int, stateless bool) {
	if version == 0 {
		if args, err := protocol.ReadWants(in); err == nil && len(args.Wants) > 0 {
			_, _ = w.fetcher.ServeV0(ctx, out, in, w.request(args), stateless)
		}
		return
	}
	for more := true; more; more = !stateless {
		command, err := protocol.ReadCommand(in)
		if err != nil {
			return
		}
		if command.Name == "fetch" {
			_, _ = w.fetcher.ServeV2(ctx, out, w.request(must(command.Fetch())))
			continue
		}
		packets, request := protocol.NewWriter(out), must(command.LsRefs())
		for _, ref := range w.listing(ctx) {
			request.WriteRef(packets, ref)
		}
		packets.Flush()
		_ = packets.Send()
	}
}
