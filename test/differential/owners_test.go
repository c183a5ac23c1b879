package differential

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// ownership works out who owns each ref from what pushes do to the stock server.
type ownership struct {
	mu sync.Mutex
	// unlisted are prefixes. Nothing is noted until there are some.
	unlisted []string
	tips     tips
	// owners has a ref's creator, and then its last three other pushers. A deleted ref keeps them until it is made again.
	owners map[string][]string
}

func (o *ownership) unlist(stock *side, prefixes string) {
	o.unlisted, o.tips, o.owners = strings.Split(prefixes, ","), tips{}, map[string][]string{}
	o.noteMoves(stock, "")
}

// noteMoves puts whatever has moved since its last call down to a clone, or to no one.
func (o *ownership) noteMoves(stock *side, clone string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unlisted == nil {
		return
	}
	now := tipsIn(stock.git(stockRepo, time.Now(), "for-each-ref", "--format=%(objectname) %(refname)").stdout)
	for _, ref := range o.tips.changes(now) {
		switch owners := o.owners[ref]; {
		case o.tips[ref] == "":
			o.owners[ref] = []string{clone}
		case now[ref] == "", clone == "", clone == owners[0]:
		default:
			others := append(slices.DeleteFunc(owners[1:], func(other string) bool { return other == clone }), clone)
			o.owners[ref] = slices.Concat(owners[:1], others[max(0, len(others)-3):])
		}
	}
	o.tips = now
}

const notAnOwner = "not among its owners"

var refusedDeletion = regexp.MustCompile(`rejected\] +(\S+) \(.*` + notAnOwner)

// explains reports whether each refusal for notAnOwner, in the report of a clone's push, is of the deletion of an unlisted
// ref that the clone does not own.
func (o *ownership) explains(clone, report string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	isStrangers := func(ref string) bool {
		unlisted := slices.ContainsFunc(o.unlisted, func(prefix string) bool {
			return strings.HasPrefix(ref, prefix) || strings.HasPrefix(ref, "refs/heads/"+prefix)
		})
		owners, known := o.owners[ref]
		return unlisted && known && !slices.Contains(owners, clone)
	}
	rightful := slices.DeleteFunc(refusedDeletion.FindAllStringSubmatch(report, -1), func(m []string) bool {
		return !slices.ContainsFunc([]string{m[1], "refs/heads/" + m[1], "refs/tags/" + m[1]}, isStrangers)
	})
	return len(rightful) == strings.Count(report, notAnOwner)
}
