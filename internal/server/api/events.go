package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	maxStreams = 1024
	// heartbeatInterval keeps proxies from closing a quiet stream, and the consumer's cursor young.
	heartbeatInterval = 5 * time.Second
	// SilenceLimit is how long a consumer should wait for any event before it resumes elsewhere.
	SilenceLimit = 3 * heartbeatInterval
	// maxPendingEvents are read ahead of a consumer. Past that the watch waits, and no push does.
	maxPendingEvents = 256
	maxEventBytes    = 1 << 20
)

// The names of server-sent events.
const (
	eventRef    = "ref"
	eventCursor = "cursor"
	eventEnd    = "end"
)

// Event is an update, with the cursor that resumes after it. Only Cursor is set in the first event of
// a stream, which says that the watch is in place, and in its heartbeats.
type Event struct {
	Update
	Cursor string `json:"cursor"`
}

type watched struct {
	change refstore.Change
	err    error
}

func (s *server) streamEvents(w http.ResponseWriter, r request) error {
	prefix, err := r.prefix()
	if err != nil {
		return err
	}
	from, err := r.cursor()
	if err != nil {
		return err
	}
	leave, err := s.streams.Enter(r.http.Context(), struct{}{}, admit.Caller{Credential: r.Who.ID, User: r.Who.Person()}, admit.New)
	if err != nil {
		return gateway.Problemf(http.StatusServiceUnavailable, "this node has too many watchers; try another")
	}
	defer leave()
	ctx, cancel := context.WithCancel(r.http.Context())
	defer cancel()
	changes := make(chan watched, maxPendingEvents)
	panics.Go(func() { s.watch(ctx, r, prefix, from, changes) })

	return s.relay(r, changes, &eventWriter{w: w, control: http.NewResponseController(w)})
}

var errBadCursor = invalid("that is not a cursor from this stream")

// withRepo ends a cursor with a dot and its repository's id, since the name may pass to another.
func withRepo(c refstore.Cursor, repo cluster.RepoID) refstore.Cursor {
	if c == "" {
		return c
	}
	return refstore.Cursor(fmt.Sprintf("%s.%d", c, repo))
}

// cursor returns where a stream is to resume. One that names no repository is taken on trust.
func (r request) cursor() (refstore.Cursor, error) {
	places, repo, named := strings.Cut(cmp.Or(r.http.Header.Get("Last-Event-ID"), r.query("cursor")), ".")
	switch id, err := strconv.ParseUint(repo, 10, 64); {
	case !named:
	case err != nil || places == "":
		return "", errBadCursor
	case id != uint64(r.Repo.ID):
		return "", gateway.Problemf(http.StatusGone, "your cursor is from another repository, which may have had this name: "+
			"watch again without it, then list the refs")
	}
	return refstore.Cursor(places), nil
}

const eventsType = "text/event-stream"

// endEvents says why an answer ends, if it is a stream of events.
func endEvents(w http.ResponseWriter, c *gateway.Call, problem *gateway.Problem) (told bool) {
	if told = w.Header().Get("Content-Type") == eventsType; told {
		out := eventWriter{w: w, control: http.NewResponseController(w), begun: true}
		out.write(eventEnd, Error{Status: problem.Status, Message: problem.Message, RequestID: c.ID})
	}
	return told
}

func (s *server) watch(ctx context.Context, r request, prefix string, from refstore.Cursor, changes chan<- watched) {
	defer close(changes)
	asked := refstore.Range{Kind: refstore.KindRef, Repo: r.Repo.ID, Prefix: prefix, HeadBytes: s.ObjectDB.RefDB.HeadBytes(r.Repo.ID)}
	for change, err := range s.Watcher.Watch(ctx, asked, from) {
		switch {
		case errors.Is(err, refstore.ErrTooOld):
			err = gateway.Problemf(http.StatusGone,
				"updates since your cursor have expired, or were undone by a recovery or a restore: "+
					"watch again without it, then list the refs")
		case errors.Is(err, refstore.ErrBadCursor):
			err = errBadCursor
		}
		change.Cursor = withRepo(change.Cursor, r.Repo.ID)
		select {
		case changes <- watched{change, err}:
		case <-ctx.Done():
			return
		}
	}
}

// relay writes changes as events until the stream must end.
func (s *server) relay(r request, changes <-chan watched, out *eventWriter) error {
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		var next watched
		beat, open := false, true
		select {
		case next, open = <-changes:
		case <-heartbeat.C:
			beat = out.begun
		case <-s.Draining:
			return gateway.Problemf(http.StatusServiceUnavailable, "this node is stopping; resume from your cursor")
		}
		update, err := updateOf(next.change)
		if err = cmp.Or(next.err, err, s.mayGoOn(r)); err != nil || !open {
			return err
		}
		out.cursor = cmp.Or(next.change.Cursor, out.cursor)
		if update.Old != update.New { // Maintenance changes records too.
			out.write(eventRef, update)
		} else if beat || !out.begun && out.cursor != "" {
			out.write(eventCursor, struct{}{})
		}
		hasCaughtUp := out.begun && len(changes) == 0
		if hasCaughtUp && out.control.Flush() != nil {
			return nil
		}
	}
}

// mayGoOn fails if a stream's credential no longer stands, if this node is cut off, or if the name that is watched may now
// be another repository's. A heartbeat would then say that nothing has happened, and keep the consumer from finding out.
func (s *server) mayGoOn(r request) error {
	if s.Gateway.Vouch(r.http.Context(), r.Call) != nil {
		return gateway.Problemf(http.StatusServiceUnavailable, "this node reaches no shard; resume from your cursor on another")
	}
	if now := s.Catalog.State().Repos.Get(r.Repo.Name); now == nil || now.ID != r.Repo.ID {
		return gateway.Problemf(http.StatusGone, "the repository has been deleted or renamed: "+
			"watch again by its present name and with no cursor, then list the refs")
	}
	return r.Recheck()
}

func updateOf(change refstore.Change) (Update, error) {
	var tips [2]refdb.Tip
	for i, entry := range [...]refstore.Entry{change.Before, change.Entry} {
		if entry.Version == refstore.Absent {
			continue
		}
		var err error
		if tips[i], err = refdb.DecodeTip(entry); err != nil {
			return Update{}, err
		}
	}
	return Update{change.Key.Name, tips[0].ID, tips[1].ID}, nil
}

type eventWriter struct {
	w       http.ResponseWriter
	control *http.ResponseController
	begun   bool
	cursor  refstore.Cursor
}

// write leaves a failure for the next flush to find.
func (e *eventWriter) write(name string, data any) {
	if !e.begun {
		e.w.Header().Set("Content-Type", eventsType)
		e.w.Header().Set("X-Accel-Buffering", "no")
		e.begun = true
	}
	_ = e.control.SetWriteDeadline(time.Now().Add(callTimeout))
	encoded, _ := json.Marshal(data)
	if e.cursor != "" {
		_, _ = fmt.Fprintf(e.w, "id: %s\n", e.cursor)
	}
	_, _ = fmt.Fprintf(e.w, "event: %s\ndata: %s\n\n", name, encoded)
}

// ReadEvents yields the events of a stream, and then the error that ended it, which is an *Error if
// the server said why.
func ReadEvents(stream io.Reader) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		lines := bufio.NewScanner(stream)
		lines.Buffer(nil, maxEventBytes)
		fields := map[string]string{}
		for lines.Scan() {
			if name, value, _ := strings.Cut(lines.Text(), ": "); name != "" {
				fields[name] = value
				continue
			}
			event, data := Event{Cursor: fields["id"]}, []byte(fields["data"])
			err := json.Unmarshal(data, &event.Update)
			if end := new(Error); fields["event"] == eventEnd && json.Unmarshal(data, end) == nil {
				err = end
			}
			if !yield(event, err) || err != nil {
				return
			}
		}
		yield(Event{}, cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
	}
}
