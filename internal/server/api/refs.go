package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	defaultPageItems = 100
	maxPageItems     = 1000
)

// Ref is a ref and its tip. A listing leaves out who made it, who moved it last, and when.
type Ref struct {
	Ref string    `json:"ref"`
	ID  object.ID `json:"id"`
	// Peeled is what an annotated tag leads to.
	Peeled object.ID `json:"peeled,omitzero"`
	Pusher string    `json:"pusher,omitempty"`
	Time   time.Time `json:"time,omitzero"`
	// Creator has the form of a Pusher.
	Creator string `json:"creator,omitempty"`
}

// Refs is a page of refs in name order.
type Refs struct {
	Refs []Ref `json:"refs"`
	// Next, if there are more, is the "after" that gets them.
	Next string `json:"next,omitempty"`
}

// Swap moves a ref if its tip is Old. A zero Old creates it.
type Swap struct {
	Old object.ID `json:"old,omitzero"`
	New object.ID `json:"new"`
}

// Update is a move of a ref. Old is zero if it was created, and New if it was deleted. They are equal if nothing moved.
type Update struct {
	Ref string    `json:"ref"`
	Old object.ID `json:"old"`
	New object.ID `json:"new"`
}

// Log is a page of a ref's past updates, latest first.
type Log struct {
	Entries []LogEntry `json:"entries"`
	// LostBefore, if set, says that the page may lack updates from before then, since a part of the log was given up.
	LostBefore time.Time `json:"lost_before,omitzero"`
}

// LogEntry is a past update.
type LogEntry struct {
	Time   time.Time `json:"time"`
	Old    object.ID `json:"old"`
	New    object.ID `json:"new"`
	Forced bool      `json:"forced,omitempty"`
	// Pusher is the name of a credential, a colon, and the user name that came with it.
	Pusher string `json:"pusher"`
}

func (r request) query(name string) string { return r.http.URL.Query().Get(name) }

// ref is the name in the path, which has the form /refs/heads/main.
func (r request) ref() string { return "refs/" + r.http.PathValue("ref") }

func (r request) limit() (int, error) {
	limit, err := strconv.Atoi(cmp.Or(r.query("limit"), strconv.Itoa(defaultPageItems)))
	inRange := limit >= 1 && limit <= maxPageItems
	if err != nil || !inRange {
		return 0, invalid("limit must be between 1 and %d", maxPageItems)
	}
	return limit, nil
}

// prefix refuses one that no ref can have, since its caller would wait in vain.
func (r request) prefix() (string, error) {
	prefix := r.query("prefix")
	if !strings.HasPrefix(prefix, "refs/") && !strings.HasPrefix("refs/", prefix) {
		return "", invalid("a prefix is of a ref's whole name, such as refs/heads/agents/")
	}
	return prefix, nil
}

func checkRefName(ref string) error {
	if err := protocol.CheckRefName(ref); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func (s *server) listRefs(ctx context.Context, r request) (Refs, error) {
	page := Refs{Refs: []Ref{}}
	limit, err := r.limit()
	if err != nil {
		return page, err
	}
	prefix, err := r.prefix()
	if err != nil {
		return page, err
	}
	asked := refstore.Range{Repo: r.Repo.ID, Prefix: prefix, After: r.query("after"), Limit: limit + 1, Cached: true}
	for tip, err := range s.ObjectDB.RefDB.List(ctx, asked) {
		if err != nil {
			return page, err
		}
		if len(page.Refs) == limit {
			page.Next = page.Refs[limit-1].Ref
			break
		}
		page.Refs = append(page.Refs, Ref{Ref: tip.Ref, ID: tip.ID, Peeled: tip.Peeled})
	}
	return page, nil
}

// liveRecord reads the ref that the path names.
func (s *server) liveRecord(ctx context.Context, r request) (*refdb.Record, error) {
	if err := checkRefName(r.ref()); err != nil {
		return nil, err
	}
	record, err := s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, r.ref())
	if err == nil && !record.Exists() {
		err = notFound("there is no ref %s", r.ref())
	}
	return record, err
}

func (s *server) readRef(ctx context.Context, r request) (Ref, error) {
	record, err := s.liveRecord(ctx, r)
	if err != nil {
		return Ref{}, err
	}
	ref := Ref{Ref: r.ref(), ID: record.Tip, Peeled: record.Peeled, Pusher: record.Pusher, Time: record.Time.UTC()}
	if list := owners.Of(record); len(list) > 0 {
		ref.Creator = list[0].Credential + ":" + list[0].Person
	}
	return ref, nil
}

func (s *server) moveRef(ctx context.Context, r request) (Update, error) {
	var asked Swap
	if err := r.decode(&asked); err != nil {
		return Update{}, err
	}
	if asked.New.IsZero() {
		return Update{}, invalid("give the new tip; DELETE removes a ref")
	}
	if err := s.confirmPathsRef(ctx, r); err != nil {
		return Update{}, err
	}
	if _, landing := mergequeue.Target(r.ref()); asked.Old.IsZero() && !landing {
		made, err := s.Gateway.Create(ctx, r.Call, r.ref(), asked.New)
		return Update{made.Ref, made.Old, made.New}, err
	}
	return s.swap(ctx, r, Update{r.ref(), asked.Old, asked.New})
}

func (s *server) deleteRef(ctx context.Context, r request) (Update, error) {
	old, err := object.ParseID(r.query("old"))
	if err != nil || old.IsZero() {
		return Update{}, invalid("give the tip that the ref must still have, as ?old=ID")
	}
	if err := s.confirmPathsRef(ctx, r); err != nil {
		return Update{}, err
	}
	return s.swap(ctx, r, Update{Ref: r.ref(), Old: old})
}

func (s *server) swap(ctx context.Context, r request, u Update) (Update, error) {
	made, err := s.Gateway.Swap(ctx, r.Call, protocol.Update{Ref: u.Ref, Old: u.Old, New: u.New})
	return Update{made.Ref, made.Old, made.New}, err
}

func (s *server) readLog(ctx context.Context, r request) (Log, error) {
	log := Log{Entries: []LogEntry{}}
	limit, err := r.limit()
	if err != nil {
		return log, err
	}
	before := clock.Now().AddDate(100, 0, 0)
	if text := r.query("before"); text != "" && before.UnmarshalText([]byte(text)) != nil {
		return log, invalid("before must be a time such as 2027-01-31T12:00:00Z")
	}
	if err := checkRefName(r.ref()); err != nil {
		return log, err
	}
	entries, err := reflog.Read(ctx, s.ObjectDB, r.Repo, r.ref(), before, limit)
	if gap, is := errors.AsType[*reflog.GapError](err); is {
		if r.query("partial") != "true" {
			return Log{}, gateway.Problemf(http.StatusGone, "%v; ask with partial=true for what is left", gap)
		}
		log.LostBefore, err = gap.UpTo.UTC(), nil
	}
	for _, e := range entries {
		log.Entries = append(log.Entries, LogEntry{e.Time.UTC(), e.Old, e.New, e.Forced, e.Pusher})
	}
	return log, err
}
