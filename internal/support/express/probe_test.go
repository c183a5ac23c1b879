package express

import (
	"io"
	"net/http"
	"testing"
)

func TestAnAnswerIsWholeHoweverOftenItsClientWasProbed(t *testing.T) {
	for _, probes := range []int{1, 20} {
		_, conn := dial(t, func(w http.ResponseWriter, r *http.Request) {
			probe := Probe(r.Context())
			for range probes {
				probe()
			}
			if p, _ := r.Context().Value(proberKey{}).(*prober); p == nil || p.sent == 0 {
				t.Errorf("%s was not probed", r.URL.Path)
			}
			io.WriteString(w, r.URL.Path)
			http.NewResponseController(w).Flush()
			probe()
		})
		const rest = " HTTP/1.1\r\nHost: a\r\n"
		io.WriteString(conn, "GET /a"+rest+"\r\nGET /b"+rest+"\r\nGET /other"+rest+"\r\nGET /c"+rest+"Connection: close\r\n\r\n")
		if got := answers(conn); got != "/a, /b, /other, /c" {
			t.Errorf("after %d probes each, the answers were %q", probes, got)
		}
	}
}
