package fetch

import (
	"cmp"
	"context"
	"crypto/sha1"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// checksumTimeout is how long a clone waits for the checksum of a bulk that is new.
	checksumTimeout = 2 * time.Second
	maxChecksums    = 256

	// minMirrorLife is the shortest time for which a mirror's link is worth giving. A gateway's lasts longer.
	minMirrorLife = time.Minute

	// treeBytesPerEarned is how many bytes of a tree count as one that the client has read.
	treeBytesPerEarned = 16
)

// A bulk ends with the last pack that is at least minBulkPackBytes, and one part in bulkShare of
// the whole. Later packs change too often to be worth caching.
var minBulkPackBytes, bulkShare = limit.Of[int64](1<<20, 4<<10), int64(32)

// A pack's checksum has the form of its ids.
type checksum = object.ID

// offerBulk takes the old part of a clone out of the gap, if the client asked to download packs, and
// returns the line that tells it where. Git indexes the rest first, so that must not lean on the bulk.
func (f *Fetcher) offerBulk(ctx context.Context, s *session) (string, error) {
	origin := cmp.Or(f.packOrigin, s.Origin)
	scheme, _, _ := strings.Cut(origin, ":")
	takesLinks := origin != "" && s.Recipes == nil && slices.Contains(s.Args.URIProtocols, scheme)
	if !takesLinks {
		return "", nil
	}
	isWhole := !s.needsWalk() && s.boundary == nil && s.filter == (filter{})
	if !isWhole || f.signer() == nil {
		return "", nil
	}
	// Only a prefix of a line with no bases is self-contained. Such lines come first.
	spans := s.gap.spans()
	if startsAtRoot := len(spans) > 0 && spans[0].After == 0 && len(spans[0].Line.Bases) == 0; !startsAtRoot {
		return "", nil
	}
	packs := stablePacks(spans[0].Line.Packs, spans[0].Last)
	if len(packs) == 0 || spans[0].Line.Intact(spans[0].Last) != nil {
		return "", nil
	}
	b := newBulk(spans[0].Line.Name, packs)
	var known bool
	if b.checksum, known = f.checksumOf(ctx, b); !known {
		return "", nil
	}
	if err := s.includeTagsOfGap(ctx); err != nil {
		return "", err
	}
	s.linked = objectdb.Span{Line: spans[0].Line, Last: b.last}
	s.gap.cover(line.Frontier{{Line: s.linked.Line.ID, Position: s.linked.Last}})
	s.thin = false
	granted := grant{bulk: b, expires: clock.Now().Truncate(linkWindow).Add(2 * linkWindow)}
	if f.packOrigin == "" { // A CDN keeps one copy for all its clients, and hears of no revocation.
		granted.holder = s.Credential
	}
	return b.hash() + " " + cmp.Or(f.mirrorLink(ctx, s, b), origin+f.signer().link(granted)), nil
}

// repeatAttributes adds to the plan each .gitattributes of the bulk that a tree of some spans names. A client that
// checks what it fetches reads those as it indexes the spans, before it has the bulk. The server cannot see whether
// it will. An object may be in both packs.
func (c *copier) repeatAttributes(ctx context.Context, linked objectdb.Span, spans objectdb.Scope) error {
	return eachSpan(ctx, spans, func(span objectdb.Span) error {
		stretches, _, err := locate(ctx, span)
		if err != nil {
			return err
		}
		for _, part := range stretches {
			part.Blobs = pack.Run{}
			for e, err := range part.pack.Entries(ctx, part.Stretch) {
				if err == nil && e.Type == object.TypeTree {
					err = c.repeatAttributesOf(ctx, objectdb.Scope{linked}, objectdb.Entry{Entry: e, Line: span.Line, Pack: part.pack})
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (c *copier) repeatAttributesOf(ctx context.Context, linked objectdb.Scope, tree objectdb.Entry) error {
	// The client will have to rebuild the tree too, so its size pays for the longest chain of deltas.
	budget.Earn(ctx, earnedPerEntry+len(linked[0].Line.Packs)+int(tree.Size)/treeBytesPerEarned)
	files, err := attributesIn(ctx, tree)
	if err != nil {
		return err
	}
	for _, id := range files {
		if c.remembered.has(id) {
			continue
		}
		e, found, err := linked.FindEntry(ctx, id)
		if found {
			c.encode(encoding{scope: linked, id: id}, e.Size)
			err = c.remember(id)
		}
		if err != nil {
			return err
		}
	}
	return c.usage.spend(ctx)
}

func attributesIn(ctx context.Context, tree objectdb.Entry) (files []object.ID, _ error) {
	data, err := tree.Load(ctx)
	if err != nil {
		return nil, err
	}
	defer budget.Release(ctx, len(data))
	err = tree.ID.Format().Added(data, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
		if e.IsGitattributes() {
			files = append(files, e.ID)
		}
		return nil
	})
	return files, err
}

func (f *Fetcher) mirrorLink(ctx context.Context, s *session, b bulk) string {
	if f.mirror == nil {
		return ""
	}
	life, err := f.mayBeCopiedFor(ctx, b)
	if err != nil || life < minMirrorLife {
		return ""
	}
	source := f.signer().link(grant{bulk: b}) // It has expired, and so opens nothing.
	// A copy goes when its source's line does, so two lines that have the same bytes must not share one.
	hash := sha1.Sum(slices.Concat(b.line.ID[:], []byte(b.checksum.Key())))
	link := f.mirror.Link(ctx, s.Repo.ID, hash[:], source, min(life, 2*linkWindow), func(ctx context.Context) (io.Reader, error) {
		return b.open(ctx, f.store.Packs)
	})
	if scheme, _, _ := strings.Cut(link, ":"); !slices.Contains(s.Args.URIProtocols, scheme) {
		return ""
	}
	return link
}

// Dropped reports whether a mirror's copy should go, since its line is gone or hides some of it.
func (f *Fetcher) Dropped(ctx context.Context, source string) bool {
	granted, ok := f.signer().parse(source)
	if !ok {
		return true // It can be made again.
	}
	_, err := f.mayBeCopiedFor(ctx, granted.bulk)
	return errors.Is(err, packstore.ErrGone)
}

func stablePacks(packs []line.Pack, upTo line.Position) (stable []line.Pack) {
	var bytes int64
	for i, p := range packs {
		bytes += p.Size
		if p.Last <= upTo && p.Size >= max(minBulkPackBytes, bytes/bulkShare) {
			stable = packs[:i+1]
		}
	}
	return stable
}

// checksumOf returns the checksum that ends a bulk, which Git must be told in advance. It takes a
// reading of the whole, which goes on after the caller has given up waiting.
func (f *Fetcher) checksumOf(ctx context.Context, b bulk) (checksum, bool) {
	key := b.name()
	if sum, ok := f.checksums.GetIfPresent(key); ok {
		return sum, true
	}
	result := f.summing.DoChan(key, func() (any, error) {
		var sum checksum
		err := panics.Guard(func() (err error) {
			sum, err = f.learnChecksum(context.WithoutCancel(ctx), b)
			return err
		})
		if err == nil {
			f.checksums.Set(key, sum)
		}
		return sum, err
	})
	select {
	case r := <-result:
		return r.Val.(checksum), r.Err == nil
	case <-time.After(checksumTimeout):
	case <-ctx.Done():
	}
	return checksum{}, false
}

// learnChecksum shares its result through the cache, so that as a rule one gateway does the reading.
func (f *Fetcher) learnChecksum(ctx context.Context, b bulk) (checksum, error) {
	key := cache.Key{Kind: cache.KindChecksum, Repo: b.packs[0].Name.Repo, Name: b.name()}
	var known checksum
	if entries := f.store.Cache.Get(ctx, key)[0]; len(entries) > 0 && known.UnmarshalBinary(entries[0].Value) == nil {
		return known, nil
	}
	content, err := b.open(ctx, f.store.Packs)
	if err != nil {
		return checksum{}, err
	}
	hash := content.format.NewChecksum()
	if err := content.copy(hash, 0, content.size-int64(hash.Size())); err != nil {
		return checksum{}, err
	}
	sum := hash.Sum(nil)
	f.store.Cache.Put(ctx, cache.Entry{Key: key, Value: sum})
	return content.format.ID(sum), nil
}
