package scenarios

import (
	"bytes"
	"context"
	"crypto/sha1"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

func init() { commands["tamper"] = tamper }

// tamper HOW sets $TAMPERED to the repository behind a proxy that spoils each push. So stock Git can be
// made to send bad input, and a script sees what its user would be told.
func tamper(ts *testscript.TestScript, _ bool, args []string) {
	w := worldOf(ts)
	if args[0] == "await-stall" {
		<-w.stalled
		return
	}
	node, err := url.Parse(w.cluster.Nodes[0].URL)
	ts.Check(err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	w.stalled = make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		commands, pack, isPush := bytes.Cut(body, []byte("0000PACK"))
		if isPush {
			commands, pack = body[:len(commands)+4], body[len(commands)+4:]
			body = spoil(args, commands, pack)
		}
		r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		switch {
		case isPush && args[0] == "replay": // as curl does when a connection drops before the answer
			proxy.ServeHTTP(httptest.NewRecorder(), r.Clone(r.Context()))
			r.Body = io.NopCloser(bytes.NewReader(body))
		case isPush && args[0] == "rename": // back again, for Git knows the ref by its own name
			answer := httptest.NewRecorder()
			proxy.ServeHTTP(answer, r)
			reply.Write(bytes.Replace(answer.Body.Bytes(), []byte(args[2]), []byte(args[1]), 1))
			return
		case isPush && args[0] == "stall":
			stalled, sender := io.Pipe()
			defer sender.Close()
			go func() {
				sender.Write(body[:len(body)-len(pack)/2])
				close(w.stalled)
			}()
			r.Body = stalled
		}
		proxy.ServeHTTP(reply, r)
	}))
	ts.Defer(server.Close)
	ts.Setenv("TAMPERED", strings.Replace(ts.Getenv("URL"), node.Host, server.Listener.Addr().String(), 1))
}

func spoil(how []string, commands, pack []byte) []byte {
	switch how[0] {
	case "truncate":
		pack = pack[:len(pack)/2]
	case "corrupt":
		pack[len(pack)/2] ^= 0x55
	case "checksum":
		pack[len(pack)-1] ^= 1
	case "omit": // ID
		id, _ := object.ParseID(how[1])
		pack = without(pack, id)
	case "rename": // OLD NEW, of one length
		commands = bytes.Replace(commands, []byte(how[1]), []byte(how[2]), 1)
	case "inflate-bomb":
		header := packfile.AppendHeader(nil, packfile.Header{Type: object.TypeBlob, Size: 10})
		pack = seal(1, packfile.Deflate(header, make([]byte, 64<<20)))
	case "delta-bomb":
		pack = deltaBomb()
	case "oversize":
		binary.BigEndian.PutUint32(pack[8:], 1<<30)
	}
	return slices.Concat(commands, pack)
}

func seal(count int, entries []byte) []byte {
	pack := append(binary.BigEndian.AppendUint32([]byte("PACK\x00\x00\x00\x02"), uint32(count)), entries...)
	sum := sha1.Sum(pack)
	return append(pack, sum[:]...)
}

// without returns a sound pack that lacks one object, on which no delta may depend.
func without(pack []byte, id object.ID) []byte {
	received, err := packfile.Receive(object.SHA1, bytes.NewReader(pack), packfile.DefaultLimits, "")
	if err == nil {
		defer received.Close()
		err = received.Resolve(context.Background(), nil)
	}
	if err != nil {
		panic("push with --no-thin: " + err.Error())
	}
	var entries bytes.Buffer
	for e := range received.All() {
		if e.ID != id {
			received.WriteEntry(&entries, e)
		}
	}
	return seal(received.Len()-1, entries.Bytes())
}

// deltaBomb returns a pack of a kilobyte or two whose one delta makes 64 GiB.
func deltaBomb() []byte {
	const baseBytes, copies, copyAll = 1 << 16, 1 << 20, 0x80
	base := make([]byte, baseBytes)
	id, _ := object.SHA1.Hash(object.TypeBlob, base)
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, baseBytes), baseBytes*copies)
	delta = append(delta, bytes.Repeat([]byte{copyAll}, copies)...)
	return seal(2, packfile.AppendDelta(packfile.AppendWhole(nil, object.TypeBlob, base), id, delta))
}
