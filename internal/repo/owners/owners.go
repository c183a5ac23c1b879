// Package owners says who owns a ref. An unlisted ref is listed to its owners, and a push may delete it only for them.
//
// A ref's owners are its creator and its last three other pushers. They are in its record, so the swap that moves the
// ref writes them, and checks them. Each is a person and the name of a root credential:
//
//   - A listing goes by the person alone, so a renewed token, a read token and an SSH key are all listed the same refs.
//   - A deletion needs both to match, since anyone can give any user name, and many clients give the same one.
//
// [Shown] lists a caller's refs. Each shard's owner table finds them by the labels that [Labels] gives them (list.go), and the
// caller's rows spare most listings from asking every shard (rows.go).
package owners

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// maxOwners counts the creator.
	maxOwners = 4
	// verifiedBit is set in the group of a label whose owner is verified.
	verifiedBit = 1
)

// Caller returns a caller as an owner. A credential goes by its name, as in rules and logs. Names are unique, and only an
// administrator can give one to another credential, which then inherits the refs.
func Caller(who auth.Identity) refdb.Owner {
	return refdb.Owner{Credential: who.Name, Person: who.Person(), Verified: who.Subject != ""}
}

// fromPusher reads the Pusher of a record or of a log's entry.
func fromPusher(pusher string) (owner refdb.Owner) {
	owner.Credential, owner.Person, _ = strings.Cut(pusher, ":")
	return owner
}

// Of returns the owners of a ref, from its record or a pin of it. If that has no list, they are the pushers that it names.
func Of(r *refdb.Record) (list []refdb.Owner) {
	if r.Owners != nil || r.Tip.IsZero() {
		return r.Owners
	}
	for _, e := range reflog.Carried(r) {
		list = with(list, fromPusher(e.Pusher))
	}
	return with(list, fromPusher(r.Pusher))
}

// Uncut returns a ref's owners with some names of credentials made whole, and whether that changed any. The first release let a
// name have a colon, at which fromPusher cuts it, and a later push may have stored it so.
func Uncut(r *refdb.Record, names []string) (list []refdb.Owner, changed bool) {
	for _, owner := range Of(r) {
		whole := owner
		for _, name := range names {
			person, matches := strings.CutPrefix(owner.Credential+":"+owner.Person, name+":")
			if isLonger := len(name) > len(whole.Credential); matches && isLonger && !owner.Verified {
				whole, changed = refdb.Owner{Credential: name, Person: person}, true
			}
		}
		list = with(list, whole)
	}
	return list, changed
}

// Has reports whether a ref is a caller's own.
func Has(r *refdb.Record, caller refdb.Owner) bool { return find(Of(r), caller) >= 0 }

func find(list []refdb.Owner, owner refdb.Owner) int {
	return slices.IndexFunc(list, func(o refdb.Owner) bool { return o.Credential == owner.Credential && o.Person == owner.Person })
}

// with makes a pusher, in place, the latest of some owners. The creator stays first.
func with(list []refdb.Owner, pusher refdb.Owner) []refdb.Owner {
	switch at := find(list, pusher); {
	case at == 0:
		list[0] = pusher
		return list
	case at > 0:
		list = slices.Delete(list, at, at+1)
	case len(list) == maxOwners:
		list = append(list, pusher)
		at = spare(list)
		return slices.Delete(list, at, at+1)
	}
	return append(list, pusher)
}

// spare returns the place of the owner to drop: the oldest whose person has another place, or else the oldest but the creator.
// So one person's renewed tokens take the ref out of no other's listing.
func spare(list []refdb.Owner) int {
	at := slices.IndexFunc(list[1:], func(owner refdb.Owner) bool {
		return slices.ContainsFunc(list, func(other refdb.Owner) bool { return other != owner && labelOf(other).Name == labelOf(owner).Name })
	})
	return 1 + max(at, 0)
}

// After returns the list to store when a ref is moved, and its record is to name pusher. The ref gains no owner if by is
// zero, as when the merge queue moves it.
func After(r *refdb.Record, by refdb.Owner, pusher string) []refdb.Owner {
	list := slices.Clone(Of(r))
	if by != (refdb.Owner{}) {
		list = with(list, by)
	}
	if r.Owners == nil && slices.Equal(list, []refdb.Owner{fromPusher(pusher)}) {
		return nil
	}
	return list
}

// labelOf files a ref under its owner's person, or under the credential if there is none. No user name has a control
// character. The group is the credential.
func labelOf(owner refdb.Owner) refstore.Label {
	name, group := owner.Person, uint32(xxhash.Sum64String(owner.Credential))&^verifiedBit
	if name == "" {
		name = "\n" + owner.Credential
	}
	if owner.Verified {
		group |= verifiedBit
	}
	return refstore.Label{Name: xxhash.Sum64String(name), Group: group}
}

// labelsOf returns those of a ref's owners, each once.
func labelsOf(r *refdb.Record) (labels []refstore.Label) {
	for _, owner := range Of(r) {
		label := labelOf(owner)
		label.Time = timeOf(r)
		if !slices.Contains(labels, label) {
			labels = append(labels, label)
		}
	}
	return labels
}

func timeOf(r *refdb.Record) uint64 { return uint64(max(r.Time.UnixMilli(), 0)) }

// relate says whether a group under a caller's name is its own credential's, and whether it is shown that group's refs. A user name
// and a verified subject never match. A record with no list does not say which it has, but its credential does.
func relate(caller, group uint32) (isOwn, isShown bool) {
	differs := caller ^ group
	isOwn = differs&^verifiedBit == 0
	return isOwn, isOwn || differs&verifiedBit == 0
}

// Labels is the cluster's refstore.Labeler.
func Labels(e refstore.Entry) (labels []refstore.Label) {
	r, err := refdb.Decode(e)
	if err != nil {
		return nil // Whoever reads the ref is told.
	}
	labels = labelsOf(r)
	if r.Exists() && r.Line != nil && r.Line.Shared() {
		labels = append(labels, refstore.Label{Name: refdb.SharedLabel, Time: timeOf(r)})
	}
	return labels
}
