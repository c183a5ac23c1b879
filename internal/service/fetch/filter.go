package fetch

import (
	"math"
	"net/url"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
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
		return filter{}, nil // the index knows nothing of paths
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
		if f.blobs && (!all.blobs || f.blobBytes < all.blobBytes) {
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

// omits reports whether an entry stays out of the pack. Only a shared line can be found from the
// bare id of a blob, and outlives its ref, so what private lines hold is sent. For trees see index.go.
func (f filter) omits(e objectdb.Entry) bool { return e.Line.Shared() && f.excludes(e.Type, e.Size) }
