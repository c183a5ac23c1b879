package push

import (
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/store/refstore"
)

// Reason is why a change was refused, as metrics and the API name it.
type Reason string

// The reasons.
const (
	// Stale changes were made against a tip that the ref no longer has.
	Stale Reason = "stale"
	// Unlisted changes would overwrite a ref that the caller was not shown.
	Unlisted Reason = "unlisted"
	// Exists is for a ref that was to be created and not moved.
	Exists Reason = "exists"
	// Policy is for what the repository's rules forbid.
	Policy Reason = "policy"
	// Rule is for what a rule on content forbids.
	Rule Reason = "rule"
	// BadName is for a name that is malformed, or clashes with another ref's.
	BadName Reason = "bad_name"
	// BadPack is for a pack that is corrupt or too costly, or holds a harmful object.
	BadPack Reason = "bad_pack"
	// Incomplete changes refer to an object that neither they nor the repository hold.
	Incomplete Reason = "incomplete"
	// Conflict is for a change that the merge queue cannot merge.
	Conflict Reason = "conflict"
	// Busy is for a change that would have had to wait behind too many others.
	Busy Reason = "busy"
)

// Refusal reports that a change was certainly not applied, in words for its author.
type Refusal struct {
	Reason  Reason
	Message string
}

func (r *Refusal) Error() string { return r.Message }

// ReasonOf is empty unless err is a Refusal.
func ReasonOf(err error) Reason {
	if refusal, refused := errors.AsType[*Refusal](err); refused {
		return refusal.Reason
	}
	return ""
}

func refuse(reason Reason, format string, args ...any) error {
	return &Refusal{reason, fmt.Sprintf(format, args...)}
}

// Git knows these two messages, and shows its usual advice for them.
var (
	errFetchFirst = &Refusal{Stale, protocol.ReasonFetchFirst}
	errStaleInfo  = &Refusal{Stale, protocol.ReasonStaleInfo}
)

var errBusy = &Refusal{Busy, "too many pushes are waiting for this ref; try again shortly"}

// refuseInvalid turns the errors of lower layers that are the change's own fault into refusals.
func refuseInvalid(err error) error {
	if invalid, ok := errors.AsType[*packfile.InvalidError](err); ok {
		return &Refusal{BadPack, invalid.Error()}
	}
	if clash, ok := errors.AsType[*refdb.ClashError](err); ok {
		return &Refusal{BadName, clash.Error()}
	}
	if namesake, ok := errors.AsType[*refdb.NamesakeError](err); ok {
		return refuse(Policy, "%v, and Git would confuse the two, of which one is protected; "+
			"choose another name, or have that one deleted", namesake)
	}
	switch {
	case errors.Is(err, rules.ErrMalformed):
		return &Refusal{BadPack, err.Error()}
	case errors.Is(err, refstore.ErrUnknown):
		return err
	case errors.Is(err, refstore.ErrBusy), errors.Is(err, refdb.ErrMoved):
		return errBusy
	case errors.Is(err, packfile.ErrBusy):
		return &Refusal{Busy, packfile.ErrBusy.Error()}
	}
	return err
}
