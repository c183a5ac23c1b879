package gateway_test

import (
	"bytes"
	"net"
	"net/http"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// Each command has a connection of its own, as Git's have. The counts include the client's part.
func BenchmarkCommands(b *testing.B) {
	g := gatewaytest.New(b, pushtest.NewCluster(b))
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	server, token := gateway.NewServer(g.Handler(http.NotFoundHandler())), g.Token(auth.Write)
	go server.Serve(listener)
	defer server.Close()
	ask := func(method, path string, write func(*protocol.Writer), pack []byte, want string) {
		var body, answer bytes.Buffer
		w := protocol.NewWriter(&body)
		write(w)
		w.Send()
		body.Write(pack)
		request, _ := http.NewRequest(method, "http://"+listener.Addr().String()+"/demo.git/"+path, &body)
		request.SetBasicAuth("alice", token)
		request.Header.Set("Git-Protocol", "version=2")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			b.Fatal(err)
		}
		defer response.Body.Close()
		answer.ReadFrom(response.Body)
		if !bytes.Contains(answer.Bytes(), []byte(want)) {
			b.Fatalf("%s: %q", path, answer.Bytes())
		}
	}
	nothing := func(*protocol.Writer) {}
	b.Run("fetch", func(b *testing.B) {
		request := protocol.FetchRequest{Wants: []object.ID{g.First}, Done: true}
		for b.Loop() {
			ask("GET", "info/refs?service=git-upload-pack", nothing, nil, "version 2")
			ask("POST", "git-upload-pack", request.Write, nil, "PACK")
			http.DefaultClient.CloseIdleConnections()
		}
	})
	tip := g.First
	b.Run("push", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			b.StopTimer()
			update := protocol.Update{Ref: pushtest.Trunk, Old: tip, New: g.Client.Commit(pushtest.Files{"file": pushtest.Text(i)}, tip)}
			request := protocol.PushRequest{Updates: []protocol.Update{update}, Capabilities: protocol.Capabilities{"report-status"}}
			pack := g.Client.Pack(update.New, tip)
			b.StartTimer()
			ask("GET", "info/refs?service=git-receive-pack", nothing, nil, pushtest.Trunk)
			ask("POST", "git-receive-pack", request.Write, pack, "ok "+pushtest.Trunk)
			http.DefaultClient.CloseIdleConnections()
			tip = update.New
		}
	})
}
