// Package mirror keeps a repository in step with another Git server. It is a client, built on package importer, and works in
// rounds: list both sides, survey the refs that differ (survey.go), decide on each (decide.go), and make the updates (round.go).
//
// All its state is in the cluster. It pushes under a user name of its own, and a ref's record says who moved it last. So the swap that
// moves a ref also marks it as the mirror's, and any other push takes that mark away. For a ref without the mark, its agreement says
// which side has moved (agreements.go). Every update, on either side, is a compare-and-swap.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"regexp"
	"time"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// Config says what to mirror.
type Config struct {
	Client *api.Client
	// Repo follows the repository at URL, which may hold a secret.
	Repo, URL string
	// User marks the refs that are the mirror's. It defaults to a name that is made from the URL.
	User string
	// Push matches the refs that are pushed out when they move here.
	Push []cluster.Pattern
	// Unlist are prefixes to add to those that Repo's policy unlists, before the first ref is brought.
	Unlist []string
	// Dir takes a copy of the objects.
	Dir string
	// SkipLFS copies only the pointers of Git LFS.
	SkipLFS bool
	// BringUndecided brings files in Git LFS that may have been deleted here before format 4 (undecided.go).
	BringUndecided bool
	// DryRun changes neither side.
	DryRun bool
}

// Mirror is not safe for concurrent use, though any number may run at once.
type Mirror struct {
	Config
	remote remote
	cache  cache
	// format is that of the last listings, and so of the cache.
	format object.Format
	// failed says that a round has failed since the cache was last checked.
	failed  bool
	checked time.Time
	isAdmin bool
	// grant has the refs that its token may change, or none if that is all.
	grant []cluster.Pattern
	// ready is set once the repository has been created, if need be. It is not created again.
	ready bool
	// warnedOfListing says that the user has been told that the listing is over its limit.
	warnedOfListing bool
	// ignored has the tips of the refs that were found to be made here, so that their records are read only once.
	ignored map[string]object.ID
	// settled has the settled tips (settled.go) that no agreement shows.
	settled map[string]object.ID
	old     oldFiles
	// retriedMissing is when it last asked for all the missing files (missing.go).
	retriedMissing time.Time
}

// Report is what a round did or, in a dry run, would have done.
type Report struct {
	// In and Out are the updates of this side, and of the other.
	In  []api.Update `json:"in"`
	Out []api.Update `json:"out"`
	// Held are the refs that were left to differ.
	Held []Held `json:"held"`
	// MissingLFS are the files in Git LFS that the updates point to, and that their own side lacks.
	MissingLFS []lfs.Pointer `json:"missing_lfs_files,omitempty"`
	// StillMissingLFS are those of earlier rounds that neither side has yet. A running mirror asks for them only in some rounds.
	StillMissingLFS []lfs.Pointer `json:"still_missing_lfs_files,omitempty"`
	// UndecidedLFS are those that this side lacks, and that may have been deleted here before format 4.
	UndecidedLFS []lfs.Pointer `json:"undecided_lfs_files,omitempty"`
	// Behind counts the refs that have yet to get a change, in either direction.
	Behind int `json:"refs_behind"`
}

// Held is a ref that was not updated.
type Held struct {
	Ref    string `json:"ref"`
	Reason string `json:"reason"`
}

// Open checks a Config, and asks neither side anything.
func Open(ctx context.Context, config Config) (_ *Mirror, err error) {
	m := &Mirror{Config: config, ignored: map[string]object.ID{}, settled: map[string]object.ID{}}
	if err := importer.CheckName(m.Repo); err != nil {
		return nil, err
	}
	if m.remote, err = parseRemote(m.URL); err != nil {
		return nil, err
	}
	m.User = cmp.Or(m.User, m.remote.user(defaultUser))
	if !userName.MatchString(m.User) {
		return nil, errors.New("a mirror's name is up to 40 letters, digits, dots, dashes and underscores")
	}
	m.cache, err = openCache(ctx, m.Dir, m.format)
	return m, err
}

// Close leaves the cache to the next mirror.
func (m *Mirror) Close() { m.cache.close() }

const defaultUser = "mirror"

var userName = regexp.MustCompile(`^[\w.-]{1,40}$`)

// Source is the other server's URL, without its secret.
func (m *Mirror) Source() string { return m.remote.url }

// Round brings the two sides into step once. After a failure, the next goes on from whatever was done.
func (m *Mirror) Round(ctx context.Context, progress *importer.Progress) (Report, error) {
	r := &round{Mirror: m, progress: progress, report: Report{In: []api.Update{}, Out: []api.Update{}, Held: []Held{}}}
	err := m.readyCache(ctx)
	if err == nil {
		err = r.run(ctx)
	}
	if err = errors.Join(cmp.Or(err, r.lfsFailure), r.undecidedFailure()); err != nil {
		m.failed = true
		return r.report, errors.New(m.remote.redact(err.Error()))
	}
	return r.report, nil
}

// cacheCheckInterval spaces the checks of a cache, since an outage fails every round.
const cacheCheckInterval = 5 * time.Minute

// readyCache opens the cache anew if it has gone, or may be why a round failed.
func (m *Mirror) readyCache(ctx context.Context) (err error) {
	isSuspect := m.failed && time.Since(m.checked) >= cacheCheckInterval
	if m.cache.isInPlace() && !isSuspect {
		return nil
	}
	m.cache.abandon()
	m.cache, err = openCache(ctx, m.Dir, m.format)
	if isSuspect {
		m.failed, m.checked = false, time.Now()
	}
	return err
}

// useFormat changes the cache for one of another object format, if need be.
func (m *Mirror) useFormat(ctx context.Context, f object.Format) (err error) {
	if f != m.format {
		m.cache.close()
		m.format = f
		m.cache, err = openCache(ctx, m.Dir, f)
	}
	return err
}

// checkCredential refuses one whose pushes are recorded under its subject, and so cannot bear the mirror's user name.
// It also refuses one that cannot note what it pushes out.
func (m *Mirror) checkCredential(ctx context.Context) error {
	var own api.Credential
	err := m.Client.Do(ctx, http.MethodGet, "/whoami", nil, &own)
	m.isAdmin, m.grant = own.Access == auth.Admin, own.Refs
	if err == nil && own.Access == auth.Read && len(m.Push) > 0 {
		return errors.New("--push needs a token that may change the refs which it sends, since the mirror notes here what it has sent; " +
			"use one from `coppice token create --write`")
	}
	if own.Subject == "" {
		return err
	}
	return errors.New("a mirror cannot mark its refs with an OpenID token, or one minted from it; use a token from `coppice token create`")
}
