package gateway_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func TestAPushOverHTTP2ThatIsReadJustAfterAPauseUndoesNoDeletion(t *testing.T) {
	const ref = "refs/heads/x"
	s := &site{Gateway: gatewaytest.New(t, pushtest.NewCluster(t)), t: t}
	addr, _, _ := serveTLS(t, s.Handler(http.NotFoundHandler()).ServeHTTP)
	proxy := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Protocols: new(http.Protocols)} //nolint:gosec
	proxy.Protocols.SetHTTP2(true)
	defer proxy.CloseIdleConnections()
	token, body := s.Token(auth.Write), s.pushOf(ref, object.ID{}, "x")
	creates := func() bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+addr+receivePack, bytes.NewReader(body))
		request.SetBasicAuth("", token)
		answer, err := proxy.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		io.Copy(io.Discard, answer.Body)
		return s.Cluster.Record(ref).Exists()
	}
	if !creates() {
		t.Fatal("the push created nothing")
	}
	s.Cluster.Push(ref, object.ID{}, nil)
	gateway.SupposePause(time.Hour)
	if creates() {
		t.Error("the deleted branch is back")
	}
	if gateway.ForgetPauses(); !creates() {
		t.Error("when it was made again on purpose, it created nothing")
	}
}
