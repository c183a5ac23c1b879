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
		heard[s.By()], heard[s.Reporter] = true, true // Release 0.4 kept no subject, so any holder of the trust can lift its vetoes.
	}
	return places
}

// weigh returns the statuses of an approval that bear on a commit, with the one that counts first.
func weigh(approval cluster.Check, pushers []Pusher, statuses []Status) []Status {
	if standing := vetoes(statuses); len(standing) > 0 {
		return statuses[standing[0]:]
	}
	return slices.DeleteFunc(statuses, func(s Status) bool { return s.State.Failed() || s.IsOwn(approval, pushers) })
}

// IsOwn reports whether a status cannot approve a commit, since it is from one of its pushers. An administrator's credential can,
// as it could lift the rule, unless an issuer says which person holds it. If no pusher is known, anyone may be one.
func (s Status) IsOwn(approval cluster.Check, pushers []Pusher) bool {
	if !approval.ExcludesPusher() || s.Admin && s.Subject == "" {
		return false
	}
	by := PusherOf(s.Reporter, s.Subject)
	return len(pushers) == 0 || slices.ContainsFunc(pushers, func(p Pusher) bool {
		if s.Subject != "" {
			return p.User == by.User
		}
		return p.Credential == by.Credential
	})
}
