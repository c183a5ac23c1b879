package api

import (
	"encoding/json"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

// A zero id cannot tell its own width, so whatever has the two ends of an update writes both in the width of the other.

type ends struct {
	Old string `json:"old"`
	New string `json:"new"`
}

func endsOf(from, to object.ID) (e ends) {
	e.Old, e.New = object.Ends(from, to)
	return e
}

type writtenUpdate struct {
	Ref string `json:"ref"`
	ends
}

func (u Update) written() writtenUpdate { return writtenUpdate{u.Ref, endsOf(u.Old, u.New)} }

// MarshalJSON writes a zero id in the width of the other.
func (u Update) MarshalJSON() ([]byte, error) { return json.Marshal(u.written()) }

// MarshalJSON is as an Update's.
func (e Event) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		writtenUpdate
		Cursor string `json:"cursor"`
	}{e.written(), e.Cursor})
}

// MarshalJSON is as an Update's.
func (c Committed) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Commit object.ID `json:"commit"`
		writtenUpdate
	}{c.Commit, c.written()})
}

// MarshalJSON is as an Update's.
func (e LogEntry) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Time time.Time `json:"time"`
		ends
		Forced bool   `json:"forced,omitempty"`
		Pusher string `json:"pusher"`
	}{e.Time, endsOf(e.Old, e.New), e.Forced, e.Pusher})
}
