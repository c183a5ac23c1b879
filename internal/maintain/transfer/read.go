package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// recordsPerPage is how many records one step lists.
var recordsPerPage = limit.Of(MaxItems, 5)

// pageBytes is the size at which a page of notes, or of the log, takes no more (I7).
var pageBytes = limit.Of[int64](8<<20, 4<<10)

var errTooMany = refusef("a call may be about %d refs or lines at most", MaxItems)

// describeToProgram refuses a SHA-256 repository to the program of 0.4, which would save each id cut to 20 bytes. No program
// states its release, but all later ones send the key Processes.
func (s *Service) describeToProgram(ctx context.Context, request cbor.RawMessage) (Description, error) {
	var asked Subject
	var sent struct{ Processes cbor.RawMessage }
	if err := cmp.Or(Decode(request, &asked), Decode(request, &sent)); err != nil {
		return Description{}, errUnreadable(err)
	}
	return s.describe(ctx, asked, sent.Processes != nil)
}

func (s *Service) describe(ctx context.Context, asked Subject, knowsSHA256 bool) (Description, error) {
	if err := s.Catalog.Sync(ctx); err != nil {
		return Description{}, err
	}
	state := s.Catalog.State()
	if asked.Repo == 0 {
		named := state.RepoNamed(asked.Name)
		if named == nil {
			return Description{}, refusef("there is no repository %.100q; `coppice repo list` shows those there are", asked.Name)
		}
		asked.Repo = named.ID
	}
	var processes []string
	if asked.Saved != "" || asked.Checkpoint.Number > 0 {
		var err error
		if processes, err = s.Catalog.Processes(ctx); err != nil {
			return Description{}, err
		}
		_ = s.remember(ctx, asked, processes) // A full disk must not fail a backup. It is then only doubted.
	}
	repo, err := s.served(ctx, asked.Repo)
	if err != nil {
		return Description{}, err
	}
	if repo.ObjectFormat != object.SHA1 && !knowsSHA256 {
		return Description{}, refusef("%s has SHA-256 ids, which this program would cut short; use the same release as the cluster", repo.Name)
	}
	described := Description{
		Repo: repo.ID, Name: repo.Name, Trunk: repo.Trunk, Now: clock.Now().UnixMicro(), Processes: processes,
		Origin: fmt.Sprint(state.ID, "/", repo.ID), RestoredFrom: repo.RestoredFrom, Backups: repo.Backups, Checkpoints: repo.Checkpoints,
	}
	if asked.Credentials {
		described.Credentials = s.readCredentials(repo.ID)
	}
	settings := *repo
	described.Settings, err = s.settingsOf(settings)
	return described, err
}

// settingsOf opens a repository's webhooks and services, since a backup must restore under any secret.
func (s *Service) settingsOf(repo cluster.Repo) (_ []byte, err error) {
	open := func(hook cluster.Webhook) (cluster.Webhook, error) {
		opened, err := s.Store.Keys().OpenWebhook(hook)
		if errors.Is(err, auth.ErrSealedAway) {
			return hook, nil
		}
		return opened, err
	}
	repo.Webhooks = slices.Clone(repo.Webhooks)
	for i, hook := range repo.Webhooks {
		if repo.Webhooks[i], err = open(hook); err != nil {
			return nil, err
		}
	}
	if err := repo.EditServices(open); err != nil {
		return nil, err
	}
	return json.Marshal(repo)
}

// maxBackupIDBytes bounds each of cluster.Repo.Backups (I7).
const maxBackupIDBytes = 32

func (s *Service) remember(ctx context.Context, asked Subject, processes []string) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	return s.Catalog.Update(ctx, func(state *cluster.State) error {
		repo := state.RepoByID(asked.Repo)
		unbroken := repo.Served() && !asked.MayHaveGoneBack(repo.Checkpoints, processes)
		if !unbroken || max(len(asked.Saved), len(asked.Checkpoint.Backup)) > maxBackupIDBytes {
			return nil
		}
		if asked.Checkpoint.Number > 0 {
			repo.Checkpoints = repo.Checkpoints.With(asked.Checkpoint, asked.Superseded)
		}
		if asked.Saved != "" && !slices.Contains(repo.Backups, asked.Saved) {
			repo.Backups = append([]string{asked.Saved}, repo.Backups[:min(len(repo.Backups), cluster.MaxBackups-1)]...)
		}
		return nil
	})
}

// records returns the refs that a Listing asks for, as they are now (I4).
func (s *Service) records(ctx context.Context, asked Listing) (records []*refdb.Record, _ error) {
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return nil, err
	}
	if len(asked.Names) > MaxItems {
		return nil, errTooMany
	}
	if len(asked.Names) > 0 {
		records, errs := s.Store.RefDB.ReadAll(ctx, asked.Repo, asked.Names)
		return slices.DeleteFunc(records, func(r *refdb.Record) bool { return r == nil || !r.Exists() }), cmp.Or(errs...)
	}
	for r, err := range s.Store.RefDB.Records(ctx, refstore.Range{Repo: asked.Repo, After: asked.After, Limit: recordsPerPage}) {
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}

func (s *Service) readRefs(ctx context.Context, asked Listing) ([]Ref, error) {
	records, err := s.records(ctx, asked)
	refs := make([]Ref, len(records))
	for i, r := range records {
		refs[i] = refOf(r)
	}
	return refs, err
}

func (s *Service) readFormer(ctx context.Context, asked For[[]string]) (map[string]Former, error) {
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return nil, err
	}
	if len(asked.Body) > MaxItems {
		return nil, errTooMany
	}
	all := map[string]Former{}
	for _, ref := range asked.Body {
		all[ref] = Former{}
		for pin, err := range s.Store.RefDB.Pins(ctx, asked.Repo, ref) {
			if err != nil {
				return nil, err
			}
			// A shared line's pin may outlast later ones, and then does not show that there were none.
			tells := pin.Discarded || clock.Since(pin.Time) < s.Store.RefDB.Grace()
			if pin.Kind == refdb.FormerLine && tells {
				all[ref][pin.Line.ID] = Leaving{pin.Time.UnixMilli(), pin.Discarded}
			}
		}
	}
	return all, nil
}

func (s *Service) measure(ctx context.Context, asked Listing) (Measurement, error) {
	records, err := s.records(ctx, asked)
	if err != nil {
		return Measurement{}, err
	}
	m, shared := Measurement{Refs: int64(len(records)), Shared: map[line.ID]int64{}}, map[line.Name]bool{}
	for _, r := range records {
		m.Last = r.Ref()
		if r.Line.Shared() {
			shared[r.Line.Name] = true
		} else {
			m.Bytes += line.Size(r.Line.Packs)
		}
		for _, base := range r.Line.Bases {
			shared[base.Name] = true
		}
	}
	lenders, err := s.Store.RefDB.RemainingLines(ctx, asked.Repo, slices.Collect(maps.Keys(shared)))
	for _, r := range lenders {
		m.Shared[r.Line.ID] = r.Line.Bytes(r.Line.Visible())
	}
	return m, err
}

// readLines returns the lines that some bases are on, as they are now. It leaves out any that no longer has its base, or has lost it.
func (s *Service) readLines(ctx context.Context, asked For[[]Borrowing]) (lines []Line, _ error) {
	repo, err := s.served(ctx, asked.Repo)
	if err != nil {
		return nil, err
	}
	if len(asked.Body) > MaxItems {
		return nil, errTooMany
	}
	names := make([]line.Name, len(asked.Body))
	for i, base := range asked.Body {
		names[i] = line.Name{Ref: base.Ref, ID: base.ID}
	}
	records, errs := s.Store.RefDB.Lines(ctx, repo.ID, names)
	for i, base := range asked.Body {
		var l *line.Line
		if err = errs[i]; err == nil {
			reader := s.Store.NewReader(repo)
			open := reader.Open(records[i].Line)
			isPart := base.Exactly || !records[i].Exists()
			if l, err = lent(ctx, open, base.Position); err == nil && isPart {
				l, err = borrowedPart(ctx, open, l, base)
			}
			reader.NoteUnreadable(ctx, err) // The caller's next try then finds it marked.
		}
		if err == nil {
			lines = append(lines, lineOf(l))
		} else if !errors.Is(err, refdb.ErrNoLine) && !errors.Is(err, line.ErrLost) {
			return nil, err
		}
	}
	return lines, nil
}

// lent returns a line with as much visible as is closed, which must be at least a prefix that some ref borrows.
func lent(ctx context.Context, l *objectdb.Line, borrowed line.Position) (*line.Line, error) {
	if !l.Shared() || l.Len() < borrowed {
		return nil, refdb.ErrNoLine
	}
	sound, err := l.Unsevered(ctx)
	if err != nil {
		return nil, err
	}
	if sound.Visible() >= borrowed {
		return sound.Line, nil
	}
	root, err := l.Root(ctx, borrowed) // A slow push borrowed it just as it was being hidden.
	return l.Hide(root.Needs), err
}

// borrowedPart hides the rest of what a line lends, which may be a secret that was forced away, or a loss that was given up.
// It divides no slice that the caller has.
func borrowedPart(ctx context.Context, open *objectdb.Line, l *line.Line, asked Borrowing) (*line.Line, error) {
	end := asked.Position
	if asked.Saved <= l.Visible() {
		end = max(end, asked.Saved)
	}
	if end == l.Visible() || end == 0 {
		return l, nil
	}
	root, err := open.Root(ctx, end)
	if objectdb.NoCopy(err) { // The caller may have it. All the line's bases are enough.
		part := *l
		part.Hidden = l.Len() - end
		return &part, nil
	}
	return l.Hide(root.Needs), err
}
