package fetch

import (
	"context"
	"math"
	"net/url"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// filter is what a partial clone does without. It may let through more than was asked, which is
// harmless. The zero filter excludes nothing.
type filter struct {
	trees bool
	// blobs excludes those of at least blobBytes.
	blobs     bool
	blobBytes int64
}

func parseFilter(spec string) (filter, error) {
	kind, value, _ := strings.Cut(spec, ":")
	switch {
	case spec == "":
		return filter{}, nil
	case spec == "tree:0", spec == "object:type=commit", spec == "object:type=tag":
		return filter{trees: true, blobs: true}, nil
	case spec == "blob:none", spec == "tree:1", spec == "object:type=tree":
		return filter{blobs: true}, nil
	case kind == "tree", kind == "sparse", spec == "object:type=blob":
		return filter{}, nil // packs know nothing of paths
	case kind == "blob" && strings.HasPrefix(value, "limit="):
		if bytes, ok := parseSize(value[len("limit="):]); ok {
			return filter{blobs: true, blobBytes: bytes}, nil
		}
	case kind == "combine":
		return parseCombined(value)
	}
	return filter{}, refuse("%.100q is not a filter; use blob:none, blob:limit=SIZE or tree:0", spec)
}

func parseCombined(specs string) (all filter, err error) {
	for escaped := range strings.SplitSeq(specs, "+") {
		spec, err := url.PathUnescape(escaped)
		if err != nil || strings.HasPrefix(spec, "combine:") {
			return filter{}, refuse("%.100q is not a filter that can be combined", escaped)
		}
		f, err := parseFilter(spec)
		if err != nil {
			return filter{}, err
		}
		isStricter := !all.blobs || f.blobBytes < all.blobBytes
		if f.blobs && isStricter {
			all.blobs, all.blobBytes = true, f.blobBytes
		}
		all.trees = all.trees || f.trees
	}
	return all, nil
}

func parseSize(text string) (int64, bool) {
	text, shift := strings.ToLower(text), 0
	for i, unit := range []string{"k", "m", "g"} {
		if digits, ok := strings.CutSuffix(text, unit); ok {
			text, shift = digits, 10*(i+1)
			break
		}
	}
	n, err := strconv.ParseInt(text, 10, 64)
	return n << shift, err == nil && n >= 0 && n <= math.MaxInt64>>shift
}

// concerns reports whether the filter excludes any objects of a type.
func (f filter) concerns(t object.Type) bool {
	return f.trees && t == object.TypeTree || f.blobs && t == object.TypeBlob
}

// excludes reports whether the client may lack an object that its commits reach.
func (f filter) excludes(t object.Type, size int64) bool {
	return f.concerns(t) && (t == object.TypeTree || size >= f.blobBytes)
}

// omits reports whether an entry stays out of the pack. For the trees of private lines see noted.go.
func (f filter) omits(e objectdb.Entry, kept *lasting) bool {
	return f.excludes(e.Type, e.Size) && e.Position <= kept.upTo(e.Line)
}

// lasting is the history whose blobs a client may do without, since it can ask for them later. Only a shared line can be found
// from the bare id of a blob. But a large topic's line may be shared too, and goes when the topic does. So the line must be
// the present one of trunk or of a protected ref, or be borrowed by trunk. A stand-in for trunk is a topic like any other.
//
// A nil lasting is every shared line. That is for a client with no filter, and for one that does without a topic's trees anyway.
// Git fills those in with blob:none, whatever the clone's own filter is, and is then sent the files that may go.
type lasting struct {
	// lookUp is asked once about each shared line.
	lookUp func(*objectdb.Line) line.Position
	known  map[line.ID]line.Position
}

func (s *session) lasting(ctx context.Context) *lasting {
	if omitsOnlyBlobs := s.filter.blobs && !s.filter.trees; !omitsOnlyBlobs {
		return nil
	}
	lookUp := func(l *objectdb.Line) line.Position { return s.lastsUpTo(ctx, l) }
	return &lasting{lookUp: lookUp, known: map[line.ID]line.Position{}}
}

// lastsUpTo goes by this node's recent copies of the records. If one cannot be had, more is sent.
func (s *session) lastsUpTo(ctx context.Context, l *objectdb.Line) line.Position {
	trunkLasts := !s.Repo.HasStandIn()
	if l.Ref == s.Repo.Trunk && trunkLasts || s.keepsItsFiles(l.Ref) {
		if record, err := s.reader.RefDB.RecentBase(ctx, s.Repo.ID, line.Base{Name: l.Name}); err == nil && record.Exists() {
			return math.MaxUint32
		}
	}
	if !trunkLasts {
		return 0
	}
	trunk, err := s.reader.RefDB.RecentTrunk(ctx, s.Repo)
	if err != nil || !trunk.Exists() {
		return 0
	}
	borrowed, _ := trunk.Line.Base(l.ID)
	return borrowed.Position
}

// keepsItsFiles reports whether a ref can drop nothing, and is one of few enough for a search to go through.
func (s *session) keepsItsFiles(ref string) bool {
	rule := s.Repo.RuleFor(ref)
	return rule.NoDelete && rule.NoForce && len(s.Args.Wants) < maxScannedKeys
}

// shareForFilter shares the line of a protected branch, so that the filter applies to it. Sharing costs a line its cheap
// pushes, so it is left to the first fetch that gains. If it fails, more is sent.
func (s *session) shareForFilter(ctx context.Context, l *objectdb.Line) *objectdb.Line {
	gains := s.filter.blobs && !l.Shared() && l.Len() > 0 && strings.HasPrefix(l.Ref, "refs/heads/")
	if !gains || s.cannotShare || !s.keepsItsFiles(l.Ref) {
		return l
	}
	record, err := s.reader.RefDB.Line(ctx, s.Repo.ID, l.Name)
	if err == nil && record.Exists() {
		record, err = s.reader.RefDB.Share(ctx, s.Repo.ID, l.Name)
	}
	if err != nil {
		s.cannotShare = true
		return l
	}
	return s.reader.Open(record.Line)
}

// upTo returns the last position of a line that lasts.
func (k *lasting) upTo(l *objectdb.Line) line.Position {
	if !l.Shared() {
		return 0
	}
	if k == nil {
		return math.MaxUint32
	}
	last, known := k.known[l.ID]
	if !known {
		last = k.lookUp(l)
		k.known[l.ID] = last
	}
	return last
}
