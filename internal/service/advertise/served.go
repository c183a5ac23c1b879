package advertise

import (
	"cmp"
	"context"
	"hash/crc32"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A commit that was served is remembered in three sets, and a push is shown all three:
//
//	the credential's own set    this credential and user name  no other credential can write to it
//	the name's set              any credential with this name  for a renewed token, or a clone by a read token
//	the name's set at a host    the same, from this address    for a name that many clones share
//
// A credential writes only to cells of its own, which are few, so it can neither replace what another was
// served nor fill a set. The first two sets share a hash tag, and so a call. The third is placed by its
// address, so that a popular name is no hot spot, and is read only if the name looks shared.
const (
	// A credential has this many cells for commits that began a clone, and as many for those fetched later.
	// They are kept apart so that a clone that fetches often does not push out one that never does.
	servedCells = 8
	cloneCell   = "clone/"
	fetchCell   = "fetch/"

	// It has a few more for clones of a ref other than trunk, whose later fetches are not noted.
	branchCells = 4
	branchCell  = "branch/"

	// One address may be a host with many sandboxes.
	cloneCellsAtAddress = 24
	maxServedAtAddress  = 80
	addressTTL          = 7 * 24 * time.Hour

	// A cell is not written again if it was seen in its place within copyTTL, and was written within stampTTL.
	copyTTL, stampTTL = time.Second, time.Minute

	// A name looks shared once it has been served at so many addresses.
	sharedAddresses = 4

	// The value of a cell is a commit, its line, and a hash of the address to which it went. In a branchCell a ref follows.
	lineOffset    = object.SHA1Bytes
	addressOffset = lineOffset + len(line.ID{})
	refOffset     = addressOffset + crc32.Size
)

// Served learns that the caller now has a commit on a line of trunk, and whether it began a clone. Only a writer's clone
// waits for the note: a push may follow at once, and without the note a shallow one uploads its whole tree.
func (v *Lister) Served(c Caller, commit object.ID, on line.ID, cloned bool) {
	kind := fetchCell
	if cloned {
		kind = cloneCell
	}
	v.noteServed(c, kind, servedValue(c, commit, on))
}

// ClonedBranch is Served for a commit that began a clone, and was found on the line of another ref than trunk.
func (v *Lister) ClonedBranch(c Caller, commit object.ID, on line.Name) {
	v.noteServed(c, branchCell, append(servedValue(c, commit, on.ID), on.Ref...))
}

func (v *Lister) noteServed(c Caller, kind string, value []byte) {
	b := v.notebookOf(c)
	noted := inBackground(func(ctx context.Context) error { return v.serve(ctx, c, b, value, kind) })
	if kind != fetchCell && c.Who.Allows(c.Repo.ID, auth.Write) {
		awaitNote(noted)
	}
	if c.Address != "" {
		inBackground(func(ctx context.Context) error { return v.serveAddress(ctx, c, b, value, kind) })
	}
}

func servedValue(c Caller, commit object.ID, on line.ID) []byte {
	address := crc32.NewIEEE()
	_, _ = address.Write([]byte(c.Address)) // It never fails.
	return address.Sum(slices.Concat(object.SHA1.Bytes(&commit), on[:]))
}

// inBackground returns a channel that is closed when the work is done.
func inBackground(remember func(context.Context) error) <-chan struct{} {
	return batch.Go(func() (any, error) {
		ctx, cancel := detached(readTimeout)
		defer cancel()
		if err := remember(ctx); err != nil {
			slog.Debug("a hint is not remembered", "err", err)
		}
		return nil, ctx.Err()
	}).Done()
}

// awaitNote waits a little for a write, if there is one, that the client's next push may need through another gateway.
func awaitNote(done <-chan struct{}) {
	if done != nil {
		endsWithin(done, index.MaxHintRest+timeouts.Optional)
	}
}

// serve notes a commit in the name's set, and in a writer's own. A fleet under one name is served the same tip many times
// over, and writes it once a second.
func (v *Lister) serve(ctx context.Context, c Caller, b *notebook, value []byte, kind string) error {
	var known notes
	if kind != fetchCell {
		known = v.read(ctx, c, index.FromQuorum)
	}
	holder := holderOf(c)
	named := index.Entry{Key: b.keys[namedServed], Value: value, TTL: noteTTL, Stamp: clock.Now(), Consistency: index.Hint}
	var entries []index.Entry
	if c.Who.Allows(c.Repo.ID, auth.Write) {
		own := named
		own.Key, own.Member = b.keys[ownPushed], chooseCell(known.sets[ownPushed], "", value, kind, servedCells)
		entries, named.Member = append(entries, own), holder+own.Member
	} else {
		named.Member = chooseCell(known.sets[namedServed], holder, value, kind, servedCells)
	}
	entries = append(entries, named)
	isDropped := b.hasServed(named) || c.Who.IsShared() && !b.sharedWrites.Allow()
	if isDropped || !v.toll.Allows(ctx, c.Quota, entries...) {
		return nil
	}
	err := v.index.Put(ctx, entries...)
	b.addServed(named) // only now, or another request would rely on a write that is still on its way
	return err
}

func (b *notebook) setServed(set []index.Entry, readAt time.Time) {
	set = slices.Clone(set)
	for i, e := range set {
		set[i].Member, set[i].Value = strings.Clone(e.Member), slices.Clone(e.Value) // or they would keep whole replies
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.served, b.readAt = set, readAt
	b.count()
}

func (b *notebook) addServed(e index.Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.served = index.Apply(b.served, e, index.MaxServed)
	b.count()
}

// hasServed reports whether a cell is known to be among the latest few of the name's set, so that there is no need to write it.
func (b *notebook) hasServed(e index.Entry) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.served[:min(len(b.served), servedCells)], func(old index.Entry) bool {
		age := e.Stamp.Sub(old.Stamp).Abs()
		fresh := age < stampTTL && min(age, e.Stamp.Sub(b.readAt)) < copyTTL
		stored := old.Consistency != index.Async && slices.Equal(old.Value, e.Value)
		return old.Member == e.Member && fresh && stored
	})
}

// serveAddress notes a commit in the name's set at the caller's address. For a fetch that makes no call of its own.
func (v *Lister) serveAddress(ctx context.Context, c Caller, b *notebook, value []byte, kind string) error {
	e := index.Entry{Key: b.atAddress(c), Value: value, TTL: addressTTL, Stamp: clock.Now(), Consistency: index.Async}
	var members []index.Entry
	if kind != fetchCell {
		members, _ = v.index.GetTagged(ctx, index.FromQuorum, index.MaxServed, e.Key) // Without them, the first cell will do.
		e.Consistency = index.Hint
	}
	e.Member = chooseCell(members, holderOf(c), value, kind, cloneCellsAtAddress)
	if !v.toll.Allows(ctx, c.Quota, e) {
		return nil
	}
	return v.index.Put(ctx, e)
}

func (b *notebook) atAddress(c Caller) index.Key {
	key := b.keys[namedServed]
	key.Name = c.Address + " " + key.Name
	return key
}

// holderOf begins the names of the caller's cells in a set that credentials share. The holders of one
// issuer's signed tokens are told apart.
func holderOf(c Caller) string {
	return strconv.FormatUint(xxhash.Sum64String(c.Who.ID+"\n"+c.Who.Subject), 36) + " "
}

// chooseCell returns one of a holder's cells. Fetches are many, so they choose without reading the set. A
// clone takes the cell that already has its commit, or else a free one, or else the oldest.
func chooseCell(members []index.Entry, holder string, value []byte, kind string, cloneCells int) string {
	if kind == fetchCell {
		return holder + fetchCell + strconv.Itoa(int(value[0])%servedCells)
	}
	if kind == branchCell {
		cloneCells = branchCells
	}
	prefix := holder + kind
	var used []string
	for _, e := range members {
		if !strings.HasPrefix(e.Member, prefix) {
			continue
		}
		if sameCommit(e.Value, value) {
			return e.Member
		}
		used = append(used, e.Member)
	}
	for i := range cloneCells {
		if cell := prefix + strconv.Itoa(i); !slices.Contains(used, cell) {
			return cell
		}
	}
	return used[len(used)-1]
}

func sameCommit(a, b []byte) bool {
	return len(a) > addressOffset && len(b) > addressOffset && object.SHA1.ID(a) == object.SHA1.ID(b)
}

// pushedTrunk notes a commit that the caller owns because they made it. The push does not wait.
func (v *Lister) pushedTrunk(ctx context.Context, c Caller, commit object.ID) {
	if trunk, err := v.refDB.Trunk(ctx, c.Repo); err == nil && trunk.Tip == commit {
		v.Served(c, commit, trunk.Line.ID, false)
	}
}

// pushNotes is what one push's advertisement reads of the caller's notes.
type pushNotes struct {
	lister *Lister
	caller Caller

	notes
	begun          *batch.Call[notes]
	isRead, shared bool
	atAddress      []index.Entry
	reading        panics.WaitGroup
}

// begin starts the read of the notes, unless that has been done.
func (r *pushNotes) begin(ctx context.Context) {
	if r.begun == nil {
		r.begun = batch.Go(func() (notes, error) { return r.lister.read(ctx, r.caller, index.FromQuorum), nil })
	}
}

// read reads the notes only once. If the name looks shared it starts a read of the set at the caller's address, which
// overlaps the read of the tips.
func (r *pushNotes) read(ctx context.Context) notes {
	if r.isRead {
		return r.notes
	}
	r.begin(ctx)
	known, err := r.begun.Wait(ctx)
	known.err = cmp.Or(err, known.err)
	r.isRead, r.notes, r.shared = true, known, looksShared(known.sets[namedServed])
	if r.shared && r.caller.Address != "" {
		key := r.lister.notebookOf(r.caller).atAddress(r.caller)
		r.reading.Go(func() {
			_ = panics.Guard(func() (err error) { // The have samples are left.
				r.atAddress, err = r.lister.index.GetTagged(ctx, index.FromQuorum, maxServedAtAddress, key)
				return err
			})
		})
	}
	return r.notes
}

// hasCloned reports whether trunk has been cloned under the caller's name, by any credential.
func (n notes) hasCloned() bool {
	return slices.ContainsFunc(n.sets[namedServed], func(e index.Entry) bool { return strings.Contains(e.Member, cloneCell) })
}

// looksShared reports whether a name's set may have had to forget a commit that some clone still stands on.
func looksShared(named []index.Entry) bool {
	lastCloneCell := cloneCell + strconv.Itoa(servedCells-1)
	addresses := make(map[string]bool, sharedAddresses)
	for _, e := range named {
		if len(e.Value) >= refOffset {
			addresses[string(e.Value[addressOffset:refOffset])] = true
		}
		if len(addresses) == sharedAddresses || strings.HasSuffix(e.Member, lastCloneCell) {
			return true
		}
	}
	return len(named) >= index.MaxServed
}

// servedNote is the value of a cell.
type servedNote struct {
	commit object.ID
	line   line.ID
	// branch is the full name of the ref that was cloned, unless that was trunk.
	branch string
}

// served returns what the sets hold, the credential's own first. It leaves out the refs that the caller's URL hides.
func (r *pushNotes) served(ctx context.Context) (notes []servedNote) {
	r.read(ctx)
	r.reading.Wait()
	for _, set := range [][]index.Entry{r.sets[ownPushed], r.atAddress, r.sets[namedServed]} {
		for _, e := range set {
			if isRef(e) || len(e.Value) < refOffset {
				continue
			}
			n := servedNote{object.SHA1.ID(e.Value), line.ID(e.Value[lineOffset:]), string(e.Value[refOffset:])}
			if n.branch == "" || !r.caller.Hides(n.branch) {
				notes = append(notes, n)
			}
		}
	}
	return notes
}
