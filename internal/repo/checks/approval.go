package checks

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// A test has one result, so its latest report counts. An approval is an opinion, and each approver has their own: a failure is
// a veto, which stands until its own reporter says something else.

// vetoes returns the places of the failures that are their reporters' last word. Statuses come the latest first.
func vetoes(statuses []Status) (places []int) {
	heard := map[string]bool{}
	for i, s := range statuses {
		if !heard[s.By()] && s.State.Failed() {
			places = append(places, i)
		}
		heard[s.By()] = true
	}
	return places
}

// weigh returns the statuses of an approval that bear on a change, with the one that counts first.
func (c *Change) weigh(approval cluster.Check, statuses []Status) []Status {
	if standing := vetoes(statuses); len(standing) > 0 {
		return statuses[standing[0]:]
	}
	return slices.DeleteFunc(statuses, func(s Status) bool { return s.State.Failed() || c.Excludes(approval, s) })
}

// Excludes reports whether a status cannot approve the change, since it is the pusher's own. An administrator's credential can,
// as it could lift the rule, unless an issuer says which person holds it.
func (c *Change) Excludes(approval cluster.Check, s Status) bool {
	switch {
	case !approval.ExcludesPusher():
		return false
	case s.Subject != "":
		return s.Subject == c.User
	}
	return s.Reporter == c.Pusher && !s.Admin
}
