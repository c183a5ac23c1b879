package gateway

import (
	"net/http"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"coppice.dev/coppice/internal/service/mergequeue"
)

// The options of a plain push.
const (
	// optionCreateOnly refuses a ref that exists, even an unlisted one. It is off because most pushes are meant to move a
	// ref. Give it to claim a name. There is no gain to measure. See journal/bugs/lease-on-own-work.md.
	optionCreateOnly = "create-only"
	// optionLenient, from an admin, accepts the malformed objects of old histories. It is off because those fail a clone
	// that checks its objects. Give it only to bring in such a history. There is no gain to measure. See
	// journal/bugs/accepted-objects-break-clones.md.
	optionLenient = "lenient"
	// optionMirror, from an admin, may force trunk away from a tip of such a push, a lenient one or a token of the same name. It is
	// off because trunk's rule is meant to bind administrators too. Only `coppice mirror` needs it. See journal/moving-in.md.
	optionMirror = "mirror"
	// optionFastForward, from a shared token, lets a push fast-forward a branch of its own that it was not shown. That spares a fleet 6%
	// to 100% of refusals. It is off because a lease on the branch's absence sends the same bytes, and would win. Give it where no client
	// uses such a lease. A fleet sets it once, so every kind of push takes it. See journal/bugs/lease-on-own-work.md.
	optionFastForward = "coppice.fast-forward"

	// maxPassedBytes bounds what each ref's record keeps for webhooks (I7).
	maxPassedBytes = 1024
)

// options are those of "git push -o".
type options struct {
	// own are for the server, once each.
	own []string
	// passed are for webhooks, one to a line. Their names have a dot, as does ci.skip.
	passed string
	// fastForwards is optionFastForward.
	fastForwards bool
}

func parseOptions(given []string) (o options) {
	var passed []string
	for _, option := range given {
		name, _, _ := strings.Cut(option, "=")
		isText := utf8.ValidString(option) && !strings.ContainsFunc(option, unicode.IsControl)
		switch bare := strings.TrimSuffix(option, "="); { // go-git gives every option a value.
		case bare == optionFastForward:
			o.fastForwards = true
		case isText && strings.Contains(name, "."):
			passed = append(passed, option)
		default:
			o.own = append(o.own, bare)
		}
	}
	slices.Sort(o.own)
	o.own, o.passed = slices.Compact(o.own), strings.Join(passed, "\n")
	return o
}

// check refuses an option that would be ignored. It may be a slip, or a "dry-run" that is not one.
func (o options) check(landing bool) error {
	if len(o.passed) > maxPassedBytes {
		return Problemf(http.StatusUnprocessableEntity, "the push options for webhooks are over %d bytes, so nothing was changed", maxPassedBytes)
	}
	known, what := []string{optionCreateOnly, optionLenient, optionMirror}, "a push to a ref"
	if landing {
		known, what = []string{mergequeue.OptionMerge, mergequeue.OptionSquash, mergequeue.OptionChange + "NAME"}, "a push to the merge queue"
	}
	for _, option := range o.own {
		if isName := landing && strings.HasPrefix(option, mergequeue.OptionChange); !isName && !slices.Contains(known, option) {
			return Problemf(http.StatusUnprocessableEntity,
				"unknown push option %.64q, so nothing was changed; %s takes -o %s, and passes any name with a dot on to webhooks",
				option, what, strings.Join(known, " or -o "))
		}
	}
	return nil
}
