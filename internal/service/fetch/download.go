package fetch

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// DownloadPath starts the path of every link. No repository's name can.
	DownloadPath = "/-/packs/"

	// A holder's links to a bulk that are made within one linkWindow are the same, so that a CDN can cache
	// them, and they last until the end of the next.
	linkWindow = time.Hour
	linkFormat = 3

	// maxDownloads read ahead of their clients, and as many others may be reading from storage.
	maxDownloads = 64
	// maxNarrowDownloads is how many of those others one connection may have, or one credential at one address.
	maxNarrowDownloads = 16
	maxNarrowWaiting   = 1 << 16
	// downloadStall is how long a client may take to accept one write, as for any other answer.
	downloadStall = 2 * time.Minute
)

var linkEncoding = base64.RawURLEncoding

// signer makes and checks links. Git sends no credentials with one, so the link is the credential.
type signer []byte

// signer is nil if no link can be made.
func (f *Fetcher) signer() signer {
	if f.linkKey == nil {
		return nil
	}
	return f.linkKey()
}

func (s signer) sign(payload []byte) []byte {
	mac := hmac.New(sha256.New, s)
	mac.Write(payload)
	return mac.Sum(nil)
}

// grant is what a link allows.
type grant struct {
	bulk
	expires time.Time
	// holder is the credential that got the link, or zero if the link is everyone's.
	holder auth.Issue
}

// link names the packs themselves, so after compaction has replaced them it holds for as long as their pin stays.
func (s signer) link(b grant) string {
	var w wire.Writer
	f := b.checksum.Format()
	w.Byte(f.Mark(linkFormat))
	w.Int(b.expires.Unix())
	w.Text(b.holder.ID)
	w.Int(b.holder.Created)
	w.Text(b.holder.Minted)
	w.Fixed(f.Bytes(&b.checksum))
	w.Uint(uint64(b.packs[0].Name.Repo))
	w.Uint(uint64(b.packs[0].Name.Slot))
	w.Text(b.line.Ref)
	w.Fixed(b.line.ID[:])
	w.Uint(uint64(b.last))
	w.Len(len(b.packs))
	for _, at := range b.packs {
		at.Extents = at.Extents[:0] // They would make it too long, so findExtents fills them in.
		line.EncodeLocation(&w, at)
	}
	b.holder.Signer.EncodeLast(&w)
	return DownloadPath + linkEncoding.EncodeToString(append(s.sign(w), w...)) + ".pack"
}

// check is parse, for a link that has not expired.
func (s signer) check(path string) (grant, bool) {
	b, ok := s.parse(path)
	return b, ok && !clock.Now().After(b.expires)
}

// parse is the inverse of link.
func (s signer) parse(path string) (b grant, ok bool) {
	signed, err := linkEncoding.DecodeString(strings.TrimSuffix(strings.TrimPrefix(path, DownloadPath), ".pack"))
	if s == nil || err != nil || len(signed) < sha256.Size {
		return grant{}, false
	}
	signature, payload := signed[:sha256.Size], signed[sha256.Size:]
	in := wire.NewReader(payload)
	version, f := object.Unmark(in.Byte())
	if !hmac.Equal(signature, s.sign(payload)) || version != linkFormat {
		return grant{}, false
	}
	b.expires = time.Unix(in.Int(), 0)
	b.holder = auth.Issue{ID: in.Text(), Created: in.Int(), Minted: in.Text()}
	in.Fixed(f.Bytes(&b.checksum))
	repo, slot := cluster.RepoID(in.Uint()), cluster.Slot(in.Uint())
	b.line.Ref = in.Text()
	in.Fixed(b.line.ID[:])
	b.last = line.Position(in.Uint())
	for range in.Len() {
		b.packs = append(b.packs, line.DecodeLocation(in, repo, slot))
	}
	b.holder.Signer = auth.DecodeSigner(in)
	return b, in.Done() == nil
}

// findExtents fills in what a link leaves out. A pack only ever goes from its line to a pin, so they are read in that order.
func (f *Fetcher) findExtents(ctx context.Context, b bulk) error {
	lacks := func(at packstore.Location) bool { return at.Extents != nil && len(at.Extents) == 0 }
	completeWith := func(named []packstore.Location) bool {
		for _, at := range named {
			if i := slices.IndexFunc(b.packs, func(linked packstore.Location) bool { return linked.Name == at.Name }); i >= 0 {
				b.packs[i] = at
			}
		}
		return !slices.ContainsFunc(b.packs, lacks)
	}
	if completeWith(nil) {
		return nil
	}
	repo := b.packs[0].Name.Repo
	if r, err := f.store.RefDB.Line(ctx, repo, b.line); err != nil || completeWith(r.Locations()) {
		return err
	}
	for pin, err := range f.store.RefDB.Pins(ctx, repo, b.line.Ref) {
		if err != nil || completeWith(pin.Locations()) {
			return err
		}
	}
	return packstore.ErrGone
}

// mayBeCopiedFor returns for how long a CDN or a mirror may give out a bulk without asking again, so that none does so
// two grace periods after the history was dropped. It fails with packstore.ErrGone if the bulk's line hides any of it.
func (f *Fetcher) mayBeCopiedFor(ctx context.Context, b bulk) (time.Duration, error) {
	r, err := f.store.RefDB.Line(ctx, b.packs[0].Name.Repo, b.line)
	switch grace := f.store.RefDB.Grace(); {
	case errors.Is(err, refdb.ErrNoLine), err == nil && r.Line.Visible() < b.last:
		return 0, packstore.ErrGone
	case err != nil:
		return 0, err
	case r.Exists():
		return 2 * grace, nil
	default:
		return grace / 4, nil // It may have been dropped already, and be about to be hidden.
	}
}

// LinkHolder returns the credential that got a link, or zero if the link is everyone's, and the link's repository.
// It reports whether the link is sound.
func (f *Fetcher) LinkHolder(path string) (auth.Issue, cluster.RepoID, bool) {
	b, ok := f.signer().check(path)
	if !ok {
		return auth.Issue{}, 0, false
	}
	return b.holder, b.packs[0].Name.Repo, true
}

// Download answers a GET or HEAD of a link that a fetch gave out, whole or one range of it.
func (f *Fetcher) Download(w http.ResponseWriter, r *http.Request) {
	b, ok := f.signer().check(r.URL.Path)
	if !ok {
		http.Error(w, "this link is wrong or has expired; fetch again", http.StatusForbidden)
		return
	}
	narrow, leave, err := f.admitDownload(r, b.holder)
	if err != nil {
		w.Header().Set("Retry-After", "10")
		http.Error(w, "this node is serving too many downloads; fetch again", http.StatusServiceUnavailable)
		return
	}
	defer leave()
	control := http.NewResponseController(w)
	var content *bulkReader
	var maxAge time.Duration
	restart := stopDeadline(control)
	err = narrow.inTurn(r.Context(), func() (err error) {
		if maxAge, err = f.mayBeCopiedFor(r.Context(), b.bulk); err == nil {
			err = f.findExtents(r.Context(), b.bulk)
		}
		if err == nil {
			content, err = b.open(r.Context(), f.store.Packs)
		}
		return err
	})
	restart()
	if errors.Is(err, packstore.ErrGone) {
		http.Error(w, "this pack has been replaced; fetch again", http.StatusGone)
		return
	} else if err != nil {
		http.Error(w, "the pack cannot be read just now; fetch again", http.StatusServiceUnavailable)
		return
	}
	content.narrow = narrow
	var endLease func()
	content.ctx, endLease = f.store.RefDB.LeaseIfSlow(r.Context(), b.packs[0].Name.Repo, b.packNames)
	defer endLease()
	header := w.Header()
	header.Set("Content-Type", "application/x-git-packed-objects")
	header.Set("ETag", `"`+b.hash()+`"`)
	header.Set("Cache-Control", fmt.Sprintf("public, immutable, max-age=%d", min(maxAge, b.expires.Sub(clock.Now()))/time.Second))
	downloadsServed.Inc()
	// Git asks for one range at most, and HTTP lets a server answer several with the whole. ServeContent would read
	// several on a goroutine that can outlive the response.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r = r.Clone(r.Context())
		r.Header.Del("Range")
	}
	http.ServeContent(w, r, "", time.Time{}, pacedContent{content, control})
}

// admitDownload gives a download a permit. Those are shared by credential, but two credentials can keep them all, and so can
// one reader of a CDN's link, which is everyone's. So a download that gets no permit is made narrow.
func (f *Fetcher) admitDownload(r *http.Request, holder auth.Issue) (_ *narrowDownload, leave func(), _ error) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	who := admit.Caller{Credential: cmp.Or(holder.ID, host), User: host}
	leave, err := f.downloads.Enter(r.Context(), struct{}{}, who, admit.New)
	if err == nil {
		return nil, leave, nil
	}
	sharer := r.RemoteAddr
	if holder.ID != "" {
		sharer = holder.ID + " " + host
	}
	leave, err = f.narrowDownloads.Take(sharer, 1)
	return &narrowDownload{f.narrowReads, who}, leave, err
}

// A narrowDownload reads one block at a time, and has a permit only while it does. As it waits for its client it keeps
// about what any open request does, and nothing that another download needs.
type narrowDownload struct {
	reads *admit.Queues[struct{}]
	who   admit.Caller
}

// inTurn runs a read of storage. If d is nil, the download has a permit already.
func (d *narrowDownload) inTurn(ctx context.Context, read func() error) error {
	if d != nil {
		leave, err := d.reads.Enter(ctx, struct{}{}, d.who, admit.Bulk)
		if err != nil {
			return err
		}
		defer leave()
	}
	return read()
}

// pacedContent renews the deadline of a response whenever more of it is read, so that a client
// that has stalled gives up its place.
type pacedContent struct {
	io.ReadSeeker
	control *http.ResponseController
}

func (c pacedContent) Read(p []byte) (int, error) {
	restart := stopDeadline(c.control)
	defer restart()
	return c.ReadSeeker.Read(p)
}

// stopDeadline is for a wait that is not the client's doing. In HTTP/2 a deadline ends a response though nothing is being written.
func stopDeadline(control *http.ResponseController) (restart func()) {
	_ = control.SetWriteDeadline(time.Time{}) // These fail only if the write will.
	return func() { _ = control.SetWriteDeadline(time.Now().Add(downloadStall)) }
}
