package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
)

var (
	someIDs   = []object.ID{{1}, {2}}
	someFetch = &FetchRequest{
		Wants: someIDs, Haves: someIDs[1:], Shallows: someIDs[:1],
		Depth: 3, DeepenSince: 4, DeepenNot: []string{"v1"}, Filter: "tree:0",
		URIProtocols: []string{"http", "https"}, Done: true,
		DeepenRelative: true, ThinPack: true, IncludeTag: true, Capabilities: Capabilities{"agent=test"},
	}
	somePush = &PushRequest{
		Updates:  []Update{{Old: someIDs[0], Ref: "refs/heads/a"}, {New: someIDs[1], Ref: "refs/heads/b"}},
		Shallows: someIDs, Capabilities: Capabilities{"push-options", "agent=test"}, Options: []string{"create-only"},
	}
)

func readFetch(r *Reader) (*FetchRequest, error) {
	command, err := ReadCommand(r)
	if err != nil {
		return nil, err
	}
	return command.Fetch()
}

func TestRequestsSurviveTheRoundTrip(t *testing.T) {
	f, err := readFetch(decode(encode(t, someFetch.Write)))
	expect(t, f, someFetch, err)
	p, err := ReadPushRequest(decode(encode(t, somePush.Write)))
	expect(t, p, somePush, err)
	p, err = ReadPushRequest(decode([]byte("0000")))
	expect(t, p, &PushRequest{}, err)
}

func TestOnlyASilentClientGivesEOF(t *testing.T) {
	push, fetch := encode(t, somePush.Write), encode(t, someFetch.Write)
	check := func(n int, err error) {
		if want := map[bool]error{true: io.EOF, false: io.ErrUnexpectedEOF}[n == 0]; !errors.Is(err, want) {
			t.Errorf("cut at %d: %v", n, err)
		}
	}
	for n := range push {
		_, err := ReadPushRequest(decode(push[:n]))
		check(n, err)
	}
	for n := range fetch {
		_, err := readFetch(decode(fetch[:n]))
		check(n, err)
	}
}

func someFetchInVersion0(w *Writer) {
	w.IDLine("want", someIDs[0], "side-band", "deepen-relative")
	w.Line("deepen 2")
	w.Flush()
	w.IDLine("have", someIDs[0])
	w.Flush()
	w.IDLine("have", someIDs[1])
	w.Line("done")
}

func TestVersion0NegotiatesInRoundsOnOneStream(t *testing.T) {
	r := decode(encode(t, someFetchInVersion0))
	f, err := ReadWants(r)
	expect(t, []any{f.Depth, f.DeepenRelative, f.Capabilities.Framing()}, []any{2, true, Sideband1K}, err)
	for round := range 2 {
		err = f.ReadHaves(r)
		expect(t, []any{f.Haves, f.Done}, []any{someIDs[round : round+1], round == 1}, err)
	}
	expect(t, f.ReadHaves(r), io.EOF, nil)
}

func TestBadRequestsAreMalformed(t *testing.T) {
	line := func(text string) string { return string(encode(t, func(w *Writer) { w.Line(text) })) }
	fetch, sha256 := line("command=fetch")+"0001", strings.Repeat("a", 64)
	for request, reason := range map[string]string{
		"zzzz": "length", "0003": "length", "fff1": "length", line("agent=x") + "0000": "no command",
		fetch + line("want 12"):   "not an object id",
		fetch + line("deepen -1"): "not a depth",
		fetch + line("surprise"):  "no argument",
		fetch + "0001":            "delimiter",
		fetch + strings.Repeat(line("deepen-not v1"), 50_000): "too many refs",
		strings.Repeat("0004", 20_000):                        "over 64 KiB",
	} {
		_, err := readFetch(decode([]byte(request)))
		if !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), reason) {
			t.Errorf("%.60q: got %v, want %q", request, err, reason)
		}
	}
	for update, reason := range map[string]string{
		sha256 + " " + sha256 + " refs/heads/a\x00object-format=sha512": "sha1 and sha256",
		strings.Repeat("0", 40) + " " + sha256 + " refs/heads/a":        "40 and 64 digits",
	} {
		if _, err := ReadPushRequest(decode([]byte(line(update)))); !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), reason) {
			t.Errorf("%q: got %v, want %q", update, err, reason)
		}
	}
}

func TestASidebandKeepsDataAndMessagesApart(t *testing.T) {
	data := bytes.Repeat([]byte("0123456"), 30_000)
	for _, framing := range []Framing{NoSideband, Sideband1K, Sideband64K} {
		var stream, progress bytes.Buffer
		band := NewSideband(&stream, framing)
		for chunk := range slices.Chunk(data, 70_001) {
			_, _ = band.Write(chunk)
			_ = band.Progress("more\r")
			_ = band.KeepAlive()
		}
		expect(t, band.Close(), nil, nil)
		expect(t, band.KeepAlive(), io.ErrClosedPipe, nil)
		if framing == NoSideband {
			expect(t, stream.Bytes(), data, nil)
			continue
		}
		expect(t, stream.String()[:4], fmt.Sprintf("%04x", int(framing)), nil)
		got, err := io.ReadAll(NewSidebandReader(NewReader(&stream), &progress))
		expect(t, []any{bytes.Equal(got, data), progress.String()}, []any{true, "more\rmore\rmore\r"}, err)
	}
}

type writes []string

func (w *writes) Write(p []byte) (int, error) {
	*w = append(*w, string(p))
	return len(p), nil
}

func TestAShortReplyTakesOneWrite(t *testing.T) {
	var got writes
	band := NewSideband(&got, Sideband64K)
	_, _ = band.Write([]byte("a"))
	_, _ = band.Write([]byte("b"))
	expect(t, band.Close(), nil, nil)
	expect(t, NewSideband(&got, Sideband64K).Fatal("no"), nil, nil)
	expect(t, got, writes{"0007\x01ab0000", "0008\x03no\n"}, nil)
}

// Whatever a server accepts must mean the same when it is written out again.
func FuzzRequests(f *testing.F) {
	for _, write := range []func(*Writer){someFetch.Write, somePush.Write, someFetchInVersion0} {
		f.Add(encode(f, write))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		if p, err := ReadPushRequest(decode(request)); err == nil {
			again, err := ReadPushRequest(decode(encode(t, p.Write)))
			expect(t, again.Updates, p.Updates, err)
		}
		if fetch, err := readFetch(decode(request)); err == nil {
			again, err := readFetch(decode(encode(t, fetch.Write)))
			expect(t, again, fetch, err)
		}
		if command, err := ReadCommand(decode(request)); err == nil {
			_, _ = command.LsRefs()
		}
		r := decode(request)
		for fetch, err := ReadWants(r); err == nil; {
			err = fetch.ReadHaves(r)
		}
		_ = CheckRefName(string(request))
	})
}

func FuzzReplies(f *testing.F) {
	id := someIDs[0].String()
	for _, line := range []string{id + " HEAD\x00symref=HEAD:a", id + " a peeled:" + id, "ok a", "\x01data"} {
		f.Add(encode(f, func(w *Writer) { w.Line(line); w.Flush() }))
	}
	f.Fuzz(func(_ *testing.T, reply []byte) {
		_, _ = ReadAdvertisement(decode(reply))
		_, _ = ReadRefs(decode(reply))
		_, _ = ReadReport(decode(reply))
		_, _ = io.Copy(io.Discard, NewSidebandReader(decode(reply), io.Discard))
	})
}

func TestAPrefixThatNoRefCanHaveIsCutShort(t *testing.T) {
	var l LsRefsRequest
	if err := l.addArgument([]byte("ref-prefix " + strings.Repeat("n", 64_000))); err != nil {
		t.Fatal(err)
	}
	if bytes := len(l.Prefixes[0]); bytes <= MaxRefNameBytes || bytes > 2*MaxRefNameBytes {
		t.Errorf("%d bytes of it are kept", bytes)
	}
}

func TestAFetchSinceTheEpochDeepens(t *testing.T) {
	sent := &FetchRequest{Wants: someIDs}
	if err := sent.addArgument([]byte("deepen-since 0")); err != nil {
		t.Fatal(err)
	}
	if f, err := readFetch(decode(encode(t, sent.Write))); err != nil || !f.Deepens() {
		t.Errorf("it is read as %+v, %v", f, err)
	}
}
