package mergequeue

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/service/push"
)

// OptionChange and a name are the push option that says of which change a push is a version.
const OptionChange = "change="

const maxNameBytes = 200

// Terms are how a change is to land, and who asks.
type Terms struct {
	Style Style
	// Name may be empty. The change replaces those of that name which wait, if Who may withdraw them.
	Name string
	Who  auth.Identity
}

// TermsOf returns those that a push's options ask for.
func TermsOf(options []string, who auth.Identity) (Terms, error) {
	t := Terms{Who: who}
	switch merge, squash := slices.Contains(options, OptionMerge), slices.Contains(options, OptionSquash); {
	case merge && squash:
		return t, &push.Refusal{Reason: push.Policy, Message: "give -o merge or -o squash, and not both"}
	case merge:
		t.Style = Merge
	case squash:
		t.Style = Squash
	}
	for _, option := range options {
		name, isName := strings.CutPrefix(option, OptionChange)
		if !isName {
			continue
		}
		isText := utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
		if t.Name != "" || len(name) > maxNameBytes || !isText {
			return t, &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf(
				"give -o %sNAME once, with a name of up to %d bytes of text", OptionChange, maxNameBytes)}
		}
		t.Name = name
	}
	return t, nil
}
