package advertise

import (
	"context"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/store/cache"
)

// A caller's *notes* are in the cache, so to lose them costs only a larger upload or a refusal. They are the refs that it has lately
// created or been refused, and the commits that it was served. Those are in three sets, and a push is shown all three:
//
//	the credential's own set    this credential and user name  no other credential can write to it
//	the name's set              any credential with this name  for a renewed token, or a clone by a read token
//	the name's set at a host    the same, from this address    for a name that many clones share
//
// In each, a credential has a group of a few members for its clones of trunk, one for other clones and one for later fetches. So it
// pushes out no other's, and a clone that fetches often does not push out one that never does. The third set is placed by its address,
// so that a popular name is no hot spot, and is read only if the name looks shared. All the rest lie on one node.
const (
	cloneGroup, branchGroup, fetchGroup = "/clone ", "/branch ", "/fetch "
	cloneName                           = "cloned "
	// A name looks shared once it has been served at so many addresses, or a credential has filled its group of clones.
	sharedAddresses, sharedClones = 4, 8
	// A member ends in a commit. Its value is the commit's line, a hash of the address to which it went, and any ref but trunk.
	addressOffset = len(line.ID{})
	refOffset     = addressOffset + crc32.Size
	// servedBytes is what a credential's quota pays when a node first notes a commit for a user name and an address.
	servedBytes = 256

	// A push is shown up to maxRefused refs for at least retrySpan after their refusal, or sharedRefused with a shared credential.
	maxRefused, sharedRefused = 2000, 128
	retrySpan                 = 5 * time.Minute
)

func (c Caller) userKey(kind cache.Kind) cache.Key {
	return cache.Key{Kind: kind, Repo: c.Repo.ID, Name: c.key().User + cache.TagEnd}
}

func (c Caller) ownKey(kind cache.Kind) cache.Key {
	key := c.userKey(kind)
	key.Name += c.key().Credential
	return key
}

// servedKey has a spare copy. Without this set, a clone that has only fetched would go by the samples once one node had died.
func (c Caller) servedKey() cache.Key {
	key := c.ownKey(cache.KindServed)
	key.Spared = !c.Who.IsShared()
	return key
}

func (c Caller) addressKey() cache.Key {
	return cache.Key{Kind: cache.KindServedAt, Repo: c.Repo.ID, Name: c.Address + " " + c.key().User}
}

// refusedKey is another in each retrySpan.
func (c Caller) refusedKey(at time.Time) cache.Key {
	key := c.ownKey(cache.KindRefused)
	key.Name += fmt.Sprint(" ", at.Truncate(retrySpan).Unix())
	return key
}

// Served learns that the caller now has a commit on a line of trunk, and whether it began a clone.
func (v *Lister) Served(c Caller, commit object.ID, on line.ID, cloned bool) {
	group := fetchGroup
	if cloned {
		group = cloneGroup
	}
	v.noteServed(c, group, commit, line.Name{ID: on})
}

// ClonedBranch is Served for a commit that began a clone, and was found on the line of another ref than trunk.
func (v *Lister) ClonedBranch(c Caller, commit object.ID, on line.Name) {
	v.noteServed(c, branchGroup, commit, on)
}

// noteServed has a clone wait: a push may follow at once, and without the note a shallow one uploads its whole tree.
func (v *Lister) noteServed(c Caller, group string, commit object.ID, on line.Name) {
	// Under names and addresses of its own invention, a credential could push all others' notes out of the cache.
	if _, isPaid := v.paid.GetIfPresent(c.addressKey()); !isPaid && c.Quota.Limits(quota.Notes) {
		if c.Quota.TakeHint(servedBytes) != nil {
			return
		}
		v.paid.Set(c.addressKey(), struct{}{})
	}
	address := crc32.NewIEEE()
	_, _ = address.Write([]byte(c.Address)) // It never fails.
	holder := xxhash.Sum64String(c.Who.ID + "\n" + c.Who.Subject)
	entry := func(key cache.Key) cache.Entry {
		return cache.Entry{Key: key, Member: fmt.Sprintf("%x%s%s", holder, group, commit), Value: append(address.Sum(on.ID[:]), on.Ref...)}
	}
	entries := []cache.Entry{entry(c.userKey(cache.KindServed))}
	if c.Who.Allows(c.Repo.ID, auth.Write) {
		entries = append(entries, entry(c.servedKey()))
	}
	var atAddress []cache.Entry
	if c.Address != "" {
		atAddress = append(atAddress, entry(c.addressKey()))
	}
	switch {
	case group != fetchGroup:
		keeping := inBackground(func(ctx context.Context) error { return v.keepClone(ctx, c, commit, on) })
		v.cache.Put(context.Background(), append(entries, atAddress...)...)
		<-keeping.Done()
	case c.Who.IsShared() || !c.Who.Allows(c.Repo.ID, auth.Write):
		v.cache.Post(append(entries, atAddress...)...)
	default:
		v.cache.Post(atAddress...)
		inBackground(func(ctx context.Context) error { v.cache.Put(ctx, entries...); return nil })
	}
}

// keepClone notes a clone durably too, since a restart empties the cache and the clone lasts. The latest few are a set of names of
// their own, so they come with any read of the user's names.
func (v *Lister) keepClone(ctx context.Context, c Caller, commit object.ID, on line.Name) error {
	if c.Who.IsShared() {
		return nil
	}
	return v.keepLatest(ctx, c.key().Notes("clones"), []string{fmt.Sprintf("%s%s %x %s", cloneName, commit, on.ID[:], on.Ref)}, sharedClones)
}

// addClones adds those that keepClone has left among some notes.
func (n *notes) addClones(c Caller, kept []owners.Name) {
	for _, name := range owners.ShareFairly(kept, firstNames) {
		text, isClone := strings.CutPrefix(name.Ref, cloneName)
		if parts := strings.Split(text, " "); isClone && len(parts) == 3 {
			commit, err := object.ParseID(parts[0])
			on, _ := hex.DecodeString(parts[1])
			if branch := parts[2]; err == nil && len(on) == addressOffset && (branch == "" || !c.Hides(branch)) {
				n.served, n.hasCloned = append(n.served, servedNote{commit, line.ID(on), branch}), n.hasCloned || branch == ""
			}
		}
	}
}

// NotePushed is told of the updates that the caller has made.
func (v *Lister) NotePushed(ctx context.Context, c Caller, updates []protocol.Update) {
	var created []string
	var entries []cache.Entry
	for _, u := range updates {
		if u.Old.IsZero() {
			created = append(created, u.Ref)
		}
		if u.Ref != c.Repo.Trunk && (u.Old.IsZero() || u.New.IsZero()) {
			entries = append(entries, cache.Entry{Key: c.ownKey(cache.KindCreated), Member: u.Ref})
		} else if u.Ref == c.Repo.Trunk {
			if trunk, err := v.refDB.RecentTrunk(ctx, c.Repo); err == nil && trunk.Exists() && trunk.Tip == u.New {
				v.Served(c, u.New, trunk.Line.ID, false)
			}
		}
	}
	v.cache.Post(entries[max(len(entries)-smallRefs, 0):]...)
	v.countCreated(ctx, v.stateOf(c.Repo), created)
	v.announceNamespaces(ctx, v.stateOf(c.Repo), created)
}

// NoteRefused has the caller's next pushes shown the first of some refs, which one was refused for not having been shown. It returns
// how many. It fails only if the caller's quota cannot pay, as no push has.
func (v *Lister) NoteRefused(ctx context.Context, c Caller, refs []string) (noted int, _ error) {
	most := maxRefused
	if c.Who.IsShared() {
		most = sharedRefused
	}
	refs = refs[:min(len(refs), most)]
	if err := v.NoteUnmoved(ctx, c, refs); err != nil {
		return len(refs), err
	}
	key, entries := c.refusedKey(clock.Now()), make([]cache.Entry, len(refs))
	for i, ref := range refs {
		entries[i] = cache.Entry{Key: key, Member: ref}
	}
	v.cache.Put(ctx, entries...)
	return len(refs), nil
}

// notes are those of one caller, each kind with the latest first.
type notes struct {
	created, refused []string
	// served has the credential's own first, and none of a ref that the caller's URL hides.
	served []servedNote
	// hasCloned says that trunk has been cloned under the user name, and looksShared that its set may have had to forget a commit
	// on which some clone still stands.
	hasCloned, looksShared bool
}

type servedNote struct {
	commit object.ID
	line   line.ID
	// branch is the full name of the ref that was cloned, unless that was trunk.
	branch string
}

func (v *Lister) readNotes(ctx context.Context, c Caller) (n notes) {
	now := clock.Now()
	sets := v.cache.Get(ctx,
		c.servedKey(), c.userKey(cache.KindServed), c.ownKey(cache.KindCreated), c.refusedKey(now), c.refusedKey(now.Add(-retrySpan)))
	served, byName := sets[0], sets[1]
	n.created, n.refused = membersOf(sets[2]), membersOf(slices.Concat(sets[3:]...))
	if c.Who.IsShared() {
		n.refused = n.refused[:min(len(n.refused), sharedRefused)]
	}
	addresses, clones := map[string]bool{}, map[string]int{}
	for _, e := range byName {
		if holder, _, isClone := strings.Cut(e.Member, cloneGroup); isClone {
			clones[holder]++
			n.hasCloned, n.looksShared = true, n.looksShared || clones[holder] >= sharedClones
		}
		addresses[string(e.Value[addressOffset:refOffset])] = true
	}
	n.looksShared = n.looksShared || len(addresses) >= sharedAddresses || len(byName) >= maxServedByName
	if n.looksShared && c.Address != "" {
		served = slices.Concat(served, v.cache.Get(ctx, c.addressKey())[0])
	}
	for _, e := range slices.Concat(served, byName) {
		_, id, _ := strings.Cut(e.Member, " ")
		commit, err := object.ParseID(id)
		note := servedNote{commit, line.ID(e.Value), string(e.Value[refOffset:])}
		if err == nil && (note.branch == "" || !c.Hides(note.branch)) {
			n.served = append(n.served, note)
		}
	}
	return n
}

func membersOf(set []cache.Entry) (members []string) {
	for _, e := range set {
		members = append(members, e.Member)
	}
	return members
}
