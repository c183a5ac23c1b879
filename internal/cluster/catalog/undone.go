package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/durable"
	"coppice.dev/coppice/internal/support/wait"
)

// A recovery or a resume may go on from a copy that lacks some revocations. Revocations only add, so the union of two histories'
// is always safe. A node that gives up its copy for another therefore keeps those that the other lacks, on disk, until it has
// made them again. So once every node is back, no revoked credential works.

// revocationsPerChange bounds those that are made again at once (I7).
const revocationsPerChange = 64

// undone is the revocations that a node has to make again: epitaphs, and those of minted tokens.
type undone struct {
	path string

	mu      sync.Mutex
	records map[string]*auth.Credential
	// unsaved means that the file is out of date.
	unsaved bool
}

// Credential implements auth.Keyring.
func (u *undone) Credential(id string) *auth.Credential {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.records[id]
}

func (u *undone) all() []*auth.Credential {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Collect(maps.Values(u.records))
}

func (u *undone) add(records []*auth.Credential) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.records == nil {
		u.records = map[string]*auth.Credential{}
	}
	for _, record := range records {
		u.records[record.ID], u.unsaved = record, true
	}
}

func (u *undone) drop(records []*auth.Credential) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, record := range records {
		delete(u.records, record.ID)
		u.unsaved = true
	}
}

func (u *undone) load() error {
	text, err := os.ReadFile(u.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && json.Unmarshal(text, &u.records) != nil {
		slog.Error("some revocations that a recovery undid cannot be read; check `coppice token list`", "path", u.path)
	}
	return err
}

// save must come before the cache loses the copy that had them. Only the cache's queue calls it.
func (u *undone) save() error {
	u.mu.Lock()
	unsaved, records := u.unsaved, maps.Clone(u.records)
	u.unsaved = false
	u.mu.Unlock()
	if !unsaved {
		return nil
	}
	err := durable.WriteFile(u.path, encode(records))
	if err != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.unsaved = true
	}
	return err
}

// revocationsNotIn returns those of a keyring's records that a replica needs: the revocations of minted tokens that it lacks, and
// the epitaphs of credentials that it has. It also returns those credentials.
func revocationsNotIn(m *replica, ring auth.Keyring, records []*auth.Credential) (needed, revived []*auth.Credential) {
	for _, record := range records {
		isMinted := record.Kind == auth.KindRevocation && !auth.IsEpitaph(record.ID)
		if isMinted && m.Credential(record.ID) == nil && clock.Since(record.Expires) <= revocationLife {
			needed = append(needed, record)
		}
	}
	for _, c := range m.credentialsWhere(func(c *auth.Credential) bool { return c.Kind != auth.KindRevocation }) {
		// One that stands beside its own epitaph was put back on purpose, from a backup. One that was added anew only shares its ID.
		issue, standing := c.Issue(), ring.Credential(c.ID)
		isPutBack := standing != nil && standing.Issue().Is(issue)
		if issue.HasEpitaph(ring) && !issue.HasEpitaph(m) && !isPutBack {
			needed, revived = append(needed, ring.Credential(c.Epitaph().ID)), append(revived, c)
		}
	}
	return needed, revived
}

// noteUndone is told of a whole copy that is about to replace the node's.
func (f *follower) noteUndone(whole change) error {
	own := f.replica.credentialsWhere(func(c *auth.Credential) bool { return c.Kind == auth.KindRevocation })
	if own == nil {
		return nil
	}
	next, err := replicaOf(whole)
	if err == nil {
		needed, _ := revocationsNotIn(next, f.replica, own)
		f.undone.add(needed)
	}
	return err
}

// revokeAgain makes the undone revocations, whenever the catalog group answers.
func (a *Agent) revokeAgain(ctx context.Context) {
	for wait.Beat(ctx, controlEvery) {
		if a.follower.following.Load() && a.follower.undone.all() != nil {
			background.Note(ctx, "revoke_again", a.revokeSome(ctx))
		}
	}
}

func (a *Agent) revokeSome(ctx context.Context) error {
	f := a.follower
	for more := true; more; {
		var done []*auth.Credential
		err := a.serially(ctx, func(*cluster.State) (rows []row, _ error) {
			owed := f.undone.all()
			needed, revived := revocationsNotIn(a.replica, &f.undone, owed)
			isNeeded := map[string]bool{}
			for _, record := range needed {
				isNeeded[record.ID] = true
			}
			done = slices.DeleteFunc(owed, func(c *auth.Credential) bool { return isNeeded[c.ID] })
			rows = a.revokingAgain(needed, revived)
			more = rows != nil
			return rows, nil
		})
		if err != nil {
			return err
		}
		f.undone.drop(done)
	}
	f.applying.Lock()
	defer f.applying.Unlock()
	f.onDisk(func() { background.Note(ctx, "cache_catalog", f.undone.save()) })
	return nil
}

// revokingAgain returns the rows of one change. It takes one stored credential, since the next may then be the last administrator's.
func (m *replica) revokingAgain(needed, revived []*auth.Credential) (rows []row) {
	for _, record := range needed {
		if !auth.IsEpitaph(record.ID) && len(rows) < revocationsPerChange {
			rows = append(rows, credentialRow(*record))
		}
	}
	if first := slices.IndexFunc(revived, func(c *auth.Credential) bool { return !m.isNeeded(c) }); first >= 0 {
		rows = append(rows, m.revoking(revived[first].ID)...)
	}
	return rows
}

// indispensable returns the names of the credentials that this node would revoke again, if that left an administrator.
func (a *Agent) indispensable() (names []string) {
	if a.follower.undone.all() == nil {
		return nil
	}
	_, revived := revocationsNotIn(a.replica, &a.follower.undone, nil)
	for _, c := range revived {
		if a.isNeeded(c) {
			names = append(names, c.Name)
		}
	}
	return names
}

func (s *Status) noteRevived(pongs []*pong) {
	var names []string
	for _, reply := range pongs {
		if reply != nil {
			names = append(names, reply.Revived...)
		}
	}
	for _, name := range distinct(names) {
		s.notePrivately(Healthy, "%s was revoked, and a recovery has brought it back. It stands only because there is no other lasting "+
			"admin token. Create one, and it is revoked again.", name)
	}
}
