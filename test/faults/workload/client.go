package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

const (
	receivePack = "git-receive-pack"
	uploadPack  = "git-upload-pack"

	// requestTimeout outlasts any pause of a node, so that it wakes with its clients still waiting.
	requestTimeout = 60 * time.Second
)

// client is one user at one node. It never repeats a POST unasked, so that each attempt is recorded.
type client struct {
	*Load
	node  *node
	user  string
	token string // if it is not the load's
	// selector, if set, follows the repository in the URL.
	selector string
	due      time.Time
	final    bool
	// sticky says that all the requests of one fetch must go to the same node.
	sticky bool
}

// statusError is an answer other than 200.
type statusError struct {
	status int
	text   string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.status, e.text) }

// request posts a body to a service, or with no body gets its advertisement.
func (c client) request(ctx context.Context, service string, body io.Reader) (*protocol.Reader, error) {
	method, path := http.MethodPost, service
	if body == nil {
		method, path = http.MethodGet, "info/refs?service="+service
	}
	header := http.Header{"Content-Type": {"application/x-" + service + "-request"}}
	if service == uploadPack {
		header.Set("Git-Protocol", "version=2")
	}
	reply, err := c.call(ctx, method, "/"+c.Repo+".git"+c.selector+"/"+path, header, body)
	return protocol.NewReader(bytes.NewReader(reply)), err
}

// call makes one HTTP request, and reads the whole answer.
func (c client) call(ctx context.Context, method, path string, header http.Header, body io.Reader) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.node.url+path, body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	request.SetBasicAuth(c.user, cmp.Or(c.token, c.Token))
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = &statusError{response.StatusCode, string(bytes.TrimSpace(reply))}
	}
	return reply, err
}

func encode(write func(*protocol.Writer)) *bytes.Buffer {
	var message bytes.Buffer
	w := protocol.NewWriter(&message)
	write(w)
	_ = w.Send() // a bytes.Buffer never fails
	return &message
}

// begin starts the clock of an operation.
func (c client) begin(kind record.Kind, ref string) *record.Op {
	return &record.Op{
		Kind: kind, Ref: ref, Node: c.node.name, Start: c.Log.Now(), Unready: !c.node.ready.Load(), Final: c.final,
	}
}

// end records an operation. Unless it has an outcome already, err decides it.
func (c client) end(op *record.Op, err error) bool {
	const maxTextBytes = 400
	op.End = c.Log.Now()
	if op.Writes() {
		op.Waited = time.Since(c.due)
	}
	if err != nil {
		op.Text = err.Error()
	}
	op.Text = op.Text[:min(len(op.Text), maxTextBytes)]
	if op.Outcome == "" {
		op.Outcome = record.OK
		if err != nil {
			op.Outcome = record.Failed
		}
	}
	if !c.unrecorded {
		c.Log.Op(op)
		c.tell(op)
	}
	return op.Outcome == record.OK
}

// notRead is the id with which a push is shown a ref whose shard is down.
func (c client) notRead() object.ID { return c.Format.Fill("\xff") }

func (c client) capabilities() protocol.Capabilities {
	return protocol.Capabilities{protocol.FormatCapability(c.Format)}
}

// advertised begins a push: it returns where the advertisement shows ref, or zero if it is not shown.
func (c client) advertised(ctx context.Context, ref string) (object.ID, error) {
	begun := c.begin(record.Read, ref)
	shown, err := c.shownToPush(ctx)
	// A ref may be left out, so absence says nothing. Nor does the id of a ref that was not read. Any other must be fresh.
	maps.DeleteFunc(shown, func(_ string, id object.ID) bool { return id == c.notRead() || id.IsZero() })
	// The ref that is pushed is seldom idle, so one more is recorded.
	others := slices.DeleteFunc(slices.Collect(maps.Keys(shown)), func(name string) bool {
		return name == ref || !strings.HasPrefix(name, c.branches.prefix)
	})
	for _, name := range append(others[:min(1, len(others))], ref) {
		if id, ok := shown[name]; ok {
			op := *begun
			op.Ref, op.New = name, id
			c.end(&op, nil)
		}
	}
	return shown[ref], err
}

func (c client) lsRefs(ctx context.Context, prefixes ...string) (map[string]object.ID, error) {
	request := protocol.LsRefsRequest{Prefixes: prefixes}
	reply, err := c.request(ctx, uploadPack, encode(func(w *protocol.Writer) { request.Write(w, c.capabilities()) }))
	if err != nil {
		return nil, err
	}
	listed, err := protocol.ReadRefs(reply)
	refs := make(map[string]object.ID, len(listed))
	for _, ref := range listed {
		refs[ref.Name] = ref.ID
	}
	return refs, err
}

// download runs a fetch of one round, and returns its pack.
func (c client) download(ctx context.Context, request *protocol.FetchRequest) ([]byte, error) {
	request.Done, request.ThinPack, request.OfsDelta, request.NoProgress = true, true, true, true
	request.Capabilities = c.capabilities()
	reply, err := c.request(ctx, uploadPack, encode(request.Write))
	for err == nil {
		var title []byte
		if _, title, err = reply.Line(); err != nil {
			break
		}
		if string(title) == "packfile" {
			return io.ReadAll(protocol.NewSidebandReader(reply, io.Discard))
		}
		_, err = reply.Section(func([]byte) error { return nil })
	}
	return nil, err
}
