package bench

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// unreadID is what Coppice advertises for a ref whose shard is down.
var unreadID = object.SHA1.ID(bytes.Repeat([]byte{0xff}, object.SHA1Bytes))

var errCheckedLate = errors.New("the generator checked a listing too late; give it more cores")

// listingRead is what was known when a listing or an advertisement was asked for.
type listingRead struct {
	began time.Time
	trunk trunkRead
}

func (r *run) beginListing() listingRead { return listingRead{time.Now(), r.trunk.beginRead()} }

// checkListing checks the tip of trunk, and of each of the run's branches, in what a user was shown. It records apart whether
// any that the user owns was left out. It returns the branches whose tips the user's clone lacks.
func (r *run) checkListing(u *user, read listingRead, refs []protocol.Ref) (gains []gain, _ error) {
	names := make(map[string]bool, len(refs))
	for _, ref := range refs {
		name := strings.TrimPrefix(ref.Name, "refs/heads/")
		names[name] = true
		switch {
		case ref.ID == unreadID:
			r.record.Size("refs shown as unread", 1)
		case ref.Name == trunkRef:
			if position, known := r.trunk.position(ref.ID); known && position < read.trunk.oldest {
				return nil, wrong("trunk went back to %s", ref.ID)
			}
		case r.isTask(name):
			g, err := r.checkTip(u, read.began, name, ref)
			if err != nil {
				return nil, err
			}
			if len(g.tip.since(g.owned)) > 0 {
				gains = append(gains, g)
			}
		}
	}
	r.record.Listed(u.countMissing(names, read.began))
	return gains, nil
}

// isTask reports whether one of this run's users made a branch.
func (r *run) isTask(name string) bool {
	_, number, ours := strings.Cut(name, "/"+r.name+"-")
	return ours && strings.IndexAny(number, "0123456789") == 0
}

func (r *run) checkTip(u *user, began time.Time, name string, ref protocol.Ref) (gain, error) {
	known, _ := r.day.branches.Load(name)
	switch b, _ := known.(*branch); {
	case b != nil:
		tip, err := b.judge(began, ref.ID)
		return gain{b, tip, b.inClone(u)}, err
	case isOld(name) && ref.ID == r.day.oldTip.id():
		return gain{}, nil
	case time.Since(began) > 2*r.Timeout: // It may have been forgotten meanwhile.
		return gain{}, errCheckedLate
	}
	return gain{}, wrong("%s was shown at %s, though it was deleted, or never pushed there", name, ref.ID)
}
