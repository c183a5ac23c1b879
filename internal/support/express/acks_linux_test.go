package express

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coppice.dev/coppice/internal/support/acks"
)

// A busy machine makes some of the quick answers late, so this goes by the least of a fixed number of rounds.
func TestAQuickAnswerCarriesItsAcknowledgementThoughTheLastWasSlow(t *testing.T) {
	_, conn := dial(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			time.Sleep(2 * acks.Patience)
		}
		w.Header().Set("Content-Length", "1")
		io.WriteString(w, "$")
	})
	in := bufio.NewReader(conn)
	socket, _ := conn.(*net.TCPConn).SyscallConn()
	bareAfter := func(path string) (bare uint32) {
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", path)
		if _, err := in.ReadString('$'); err != nil {
			t.Fatal(err)
		}
		socket.Control(func(fd uintptr) {
			info, _ := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			bare = info.Segs_in - info.Data_segs_in
		})
		return bare
	}
	var bare []uint32
	for range 8 {
		before := bareAfter("/slow")
		bare = append(bare, bareAfter("/quick")-before)
	}
	if slices.Min(bare) > 0 {
		t.Errorf("the quick requests took %v packets with no data", bare)
	}
}
