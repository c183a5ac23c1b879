// Package fetch is the server side of git fetch and git clone, Git's upload-pack. It negotiates with the client, and
// builds a pack out of the entries that pushes stored. It moves no ref, and owns only caches.
//
// Every pack that it sends is closed, holds each object once, and puts delta bases before their deltas (I6).
//
// A fetch starts in v2.go or v0.go. Both go through response.go, which retries it and reports its errors. It has
// four steps:
//
//  1. It finds the lines that hold its wants (search.go).
//  2. It learns what the client has (haves.go). What the wants need and the haves do not cover is the gap (gap.go).
//  3. It makes a plan, which lists where the pack's bytes will come from (plan.go).
//  4. It sends the plan (send.go).
//
// There are two ways to plan, and neither searches for deltas. As a rule a fetch copies the spans of lines in the
// gap, and inflates nothing (copy.go). A shallow client owns no prefix of any line, so its objects are picked by a
// walk (shallow.go, walk.go, pick.go). That reads no tree of most commits (position.go), and remembers few objects
// (forget.go). The same walk serves a partial clone that asks for a missing tree or blob.
//
// The rest is for special clients. One that lacks only a branch's last push gets a pack made beforehand (bundle.go).
// A partial clone has some deltas' headers rewritten (offsets.go). A client that asks may download the old part of a
// clone from a link instead (uris.go).
package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/recent"
)

// CapabilityV2 is the line with which version 2 offers the fetch command. It leaves out ref-in-want:
// git clone would ask for refs by name and then use the ids that it was listed, whatever it was sent.
const CapabilityV2 = "fetch=shallow wait-for-done filter packfile-uris"

// CapabilitiesV0 are what version 0 offers for a fetch.
var CapabilitiesV0 = protocol.Capabilities{
	"multi_ack", "multi_ack_detailed", "thin-pack", "side-band", "side-band-64k", "ofs-delta",
	"shallow", "deepen-since", "deepen-not", "deepen-relative", "no-progress", "include-tag", "filter",
	"allow-tip-sha1-in-want", "allow-reachable-sha1-in-want",
}

// CapabilityV0Stateless is offered too over HTTP, where it saves a request.
const CapabilityV0Stateless = "no-done"

// Config is a Fetcher's settings. The zero Config works.
type Config struct {
	// LinkKey, which every gateway shares, signs the links of packfile-uris. Without it none is made.
	LinkKey func() []byte
	// PackOrigin is the scheme and host of those links, such as a CDN's. It defaults to each Request's.
	PackOrigin string
	// Mirror, if set, is asked first for a link of its own.
	Mirror Mirror
	// ScratchDir takes large plans and entries while they are sent. It defaults to the system's.
	ScratchDir string
	// Closing, once it is closed, ends the scans of many lines, which may outlast any shutdown.
	Closing <-chan struct{}
}

// Mirror serves copies of downloads in place of the gateways. *s3.Downloads is one.
type Mirror interface {
	// Link returns "" until it has copied the content, which it may start to do from open. A link expires after life.
	// The copy should go once Fetcher.Dropped says so of its source.
	Link(
		ctx context.Context, repo cluster.RepoID, hash []byte, source string, life time.Duration,
		open func(context.Context) (io.Reader, error),
	) string
}

// Fetcher serves fetches of every repository. It is safe for concurrent use.
type Fetcher struct {
	store      *objectdb.Store
	encoder    *encoder
	scratchDir string
	closing    <-chan struct{}

	// cores has a place for each that long packs may be sent on.
	cores    chan struct{}
	planners *admit.CappedQueue
	searches *admit.CappedQueue
	named    datedCache[tipKey, string]
	records  datedCache[tipKey, *refdb.Record]
	bundles  datedCache[refKey, *bundle]
	awaited  *awaitedBundles

	linkKey    func() []byte
	packOrigin string
	mirror     Mirror
	checksums  *otter.Cache[string, checksum]
	summing    singleflight.Group

	downloads, narrowReads *admit.Queues[struct{}]
	// narrowDownloads are counted as maxNarrowDownloads says.
	narrowDownloads admit.Shares
}

// New returns a Fetcher that reads from store, which must have Checkouts.
func New(store *objectdb.Store, config Config) *Fetcher {
	return &Fetcher{
		store: store, encoder: newEncoder(store, config.ScratchDir), scratchDir: config.ScratchDir,
		closing:  config.Closing,
		cores:    make(chan struct{}, max(1, cores.Count/2)),
		planners: admit.NewCappedQueue("large_plan", admit.Bulk, maxLargePlanners, maxLargePlanners-1, maxWaiting),
		searches: admit.NewCappedQueue("search", admit.Begun, maxLongScans, maxLongScans-1, maxWaiting),
		named:    datedCache[tipKey, string]{most: recent.Bounds{Age: namedTTL, Entries: maxNamed}},
		records:  datedCache[tipKey, *refdb.Record]{most: recent.Bounds{Age: listedTTL, Entries: maxListedRecords}},
		bundles:  datedCache[refKey, *bundle]{most: recent.Bounds{Age: listedTTL, Bytes: maxBundledBytes}},
		awaited:  newAwaitedBundles(),
		linkKey:  config.LinkKey, packOrigin: strings.TrimSuffix(config.PackOrigin, "/"), mirror: config.Mirror,
		checksums: otter.Must(&otter.Options[string, checksum]{MaximumSize: maxChecksums}),
		downloads: admit.NewQueues[struct{}]("pack_url", maxDownloads, 0),

		narrowReads:     admit.NewQueues[struct{}]("pack_url_read", maxDownloads, maxNarrowWaiting),
		narrowDownloads: admit.Shares{Most: maxNarrowDownloads},
	}
}

// Request is one fetch, and what the gateway knows of its caller.
type Request struct {
	// ID, if set, is quoted in an error, so that an operator can find it in the log.
	ID   string
	Repo *cluster.Repo
	Args *protocol.FetchRequest
	// Caller is who waits in the queues for what a node does little of at once.
	Caller admit.Caller
	// Credential is the caller's, for a link to name.
	Credential auth.Issue
	// Quota, if not nil, pays for the notes that the fetch leaves under keys of the client's choosing.
	Quota *quota.Account
	// Notice is shown in the user's terminal before the pack.
	Notice string
	// Listed yields every ref that the caller's URL lists. It is asked when many ids are wanted, or when
	// cheaper ways to find one have failed.
	Listed func(context.Context) iter.Seq2[refdb.Tip, error]
	// Tags returns the annotated tags that the caller would be shown now, ordered by refdb.ByPeeled.
	Tags func(context.Context) ([]refdb.Tip, error)
	// Long is called when the answer turns out to take a while, and before it waits for other fetches.
	Long func(context.Context) error
	// Flush sends what the writer holds back, for a client that must see it before the answer is complete. It may
	// be called while Long waits.
	Flush func() error
	// Origin is the scheme and host by which the caller reached the cluster, if it came over HTTP.
	Origin string
	// Recipes is set if the caller is a distant cache, which takes a recipe of up to RecipeBytes in place of a long pack.
	Recipes     *recipe.Server
	RecipeBytes int64
	// Idle is called once a recipe has been written whose request stays open, and so needs no permit.
	Idle func()
}

// Served is what came of a Request.
type Served struct {
	// Sent says that a whole pack went out. The other fields are set only then.
	Sent bool
	// Trunk is the newest wanted commit on a line of trunk, which is TrunkLine. It is zero if none was.
	Trunk     object.ID
	TrunkLine line.ID
	// Other is the first wanted commit or tag that was found elsewhere, if any was, and OtherLine is where.
	Other     object.ID
	OtherLine line.Name
	// Fresh says that the client had no history, or asked for a new shallow boundary.
	Fresh bool
}

// Refusal is a request that cannot be served as it stands. Its text is meant for the user.
type Refusal struct {
	Message string
	// notOurRef says that a wanted object was shown not to exist.
	notOurRef bool
}

func (r *Refusal) Error() string { return r.Message }

func refuse(format string, args ...any) error {
	return &Refusal{Message: fmt.Sprintf(format, args...)}
}

// session is what has been worked out about a Request from one reading of the records.
type session struct {
	Request
	fetcher *Fetcher
	reader  *objectdb.Reader
	usage   *usage
	filter  filter
	kept    *lasting
	// cannotShare says that shareForFilter has failed, and is not to be waited for again.
	cannotShare bool
	// bucketFailure is set once a read of the bucket has failed.
	bucketFailure error
	// thin says that deltas may lean on what the client has.
	thin bool
	// offsets says that each base in the pack is named by its offset, whether or not the pack is thin.
	offsets bool

	wants []want
	gap   gap
	// haves are the commits that the client offered and that were found.
	haves []objectdb.Root
	// boundary is set if the client is shallow, or asks to be.
	boundary *boundary
	// linked is the prefix that the client will download from a link, if any. The gap counts it as covered.
	linked objectdb.Span

	// privateRoots is filled in at its first use.
	privateRoots map[object.ID][]objectdb.Span
	// notes are on their way to the cache.
	notes notes
	// browsing is set for a client of the API.
	browsing bool
}

// open resolves a request's wants and its shallow boundary.
func (f *Fetcher) open(ctx context.Context, request Request, reader *objectdb.Reader, usage *usage) (*session, error) {
	defer usage.release(ctx)
	s := &session{Request: request, fetcher: f, reader: reader, usage: usage, gap: newGap()}
	s.thin = s.Args.ThinPack && (s.Args.Filter == "" || s.Args.OfsDelta) // see offsets.go
	s.offsets = needsOffsets(s.Args)
	var err error
	if s.filter, err = parseFilter(s.Args.Filter); err != nil {
		return nil, err
	}
	if len(s.Args.Wants)+len(s.Args.Shallows) >= largePlanItems {
		if err := usage.beLarge(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.resolveWants(ctx); err != nil {
		return nil, err
	}
	isShallow := s.Args.Deepens() || len(s.Args.Shallows) > 0
	if len(s.wants) > 0 && isShallow {
		s.boundary, err = s.findBoundary(ctx)
	}
	return s, err
}

// plan decides what the pack will hold. Unless it fails, the caller must close the plan.
func (s *session) plan(ctx context.Context) (p *plan, err error) {
	defer s.usage.release(ctx)
	s.kept = s.lasting(ctx)
	p, err = s.choosePieces(ctx)
	if errors.Is(err, errManyOffsets) {
		s.thin, s.offsets = false, false
		p, err = s.choosePieces(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.leaveNotes(ctx)
	err = p.spillIfLarge(ctx, s.usage, s.fetcher.scratchDir)
	if err == nil {
		err = s.usage.settle(ctx, p.dropNumbers())
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (s *session) choosePieces(ctx context.Context) (*plan, error) {
	if s.needsWalk() {
		return s.planWalk(ctx)
	}
	return s.planCopy(ctx)
}

func (s *session) served() Served {
	served := Served{Sent: true, Fresh: len(s.haves) == 0 || s.Args.Deepens()}
	var newest line.Base
	for _, w := range s.wants {
		if w.content {
			continue
		}
		home := w.home()
		on := home.Name
		if w.line.Ref == s.Repo.Trunk {
			on = w.line.Name
		}
		isNewest := cmp.Or(cmp.Compare(home.Rank, newest.Rank), cmp.Compare(home.Position, newest.Position)) >= 0
		switch {
		case on.Ref == s.Repo.Trunk && isNewest:
			served.Trunk, served.TrunkLine, newest = w.id, on.ID, home
		case on.Ref != s.Repo.Trunk && served.Other.IsZero():
			served.Other, served.OtherLine = w.id, w.line.Name
		}
	}
	return served
}

// home returns the line and position that store a wanted root. The line on which it was found may only borrow it.
func (w want) home() line.Base {
	home := line.Base{Name: w.line.Name, Rank: w.line.Rank, Position: w.needs.At(w.line.ID)}
	for _, base := range w.line.Bases {
		if home.Position == 0 {
			home = line.Base{Name: base.Name, Rank: base.Rank, Position: w.needs.At(base.ID)}
		}
	}
	return home
}
