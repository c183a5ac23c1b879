package gateway_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// frame writes one of HTTP/2.
func frame(w io.Writer, kind, flags byte, stream uint32, payload []byte) {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:]
	w.Write(append(binary.BigEndian.AppendUint32(append(head, kind, flags), stream), payload...))
}

func memoryInUse() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// A stranger opens as many streams as it can, each with long headers, and lets no answer through.
func TestStalledStreamsOnEveryConnectionOfHTTP2FitInMemory(t *testing.T) {
	const (
		connections, mostConnections, streams = 8, 128, 250
		mostBytes                             = 512 << 20

		headers, settings, ping, endStreamAndHeaders = 1, 4, 6, 5
		noWindow                                     = "\x00\x04\x00\x00\x00\x00"
	)
	var stalled atomic.Int64
	addr, _, _ := serveTLS(t, func(w http.ResponseWriter, _ *http.Request) {
		stalled.Add(1)
		io.WriteString(w, "a token is needed")
		http.NewResponseController(w).Flush()
	})
	before := memoryInUse()
	for range connections {
		conn, err := tls.Dial("tcp", addr, &tls.Config{NextProtos: []string{"h2"}, InsecureSkipVerify: true}) //nolint:gosec
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
		frame(conn, settings, 0, 0, []byte(noWindow))
		for i := range uint32(streams) {
			block := bytes.NewBufferString("\x82\x87\x84") // GET https /
			for name := range 190 {
				fmt.Fprintf(block, "\x00\x03%03d\x7e%s", name, strings.Repeat("v", 0x7e))
			}
			frame(conn, headers, endStreamAndHeaders, 2*i+1, block.Bytes())
		}
		frame(conn, ping, 0, 0, []byte("all read"))
		for seen := []byte(nil); !bytes.Contains(seen, []byte("all read")); {
			more := make([]byte, 4<<10)
			n, err := conn.Read(more)
			if err != nil {
				t.Fatal(err)
			}
			seen = append(seen, more[:n]...)
		}
	}
	for stalled.Load() < connections {
		time.Sleep(time.Millisecond)
	}
	if all := (memoryInUse() - before) * mostConnections / connections; all > mostBytes {
		t.Errorf("%d streams stalled, and all the connections would keep %d MiB", stalled.Load(), all>>20)
	}
}
