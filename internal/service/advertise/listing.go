package advertise

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// chunkRefs is the most refs that are encoded again when one of them moves.
var chunkRefs = limit.Of(256, 3)

// listing is all the listed refs of a repository, in name order. It is immutable: a change makes
// another listing, which shares the chunks that the change did not touch, and so their encodings.
//
// No chunk crosses a border of the policy. So a request for the branches or the tags takes whole
// chunks, and the unlisted refs that it adds fall between them.
type listing struct {
	chunks []*chunk
	refs   int
	// annotated are the tags that have an object of their own, ordered by what they point at.
	annotated []refdb.Tip
	// small is found by the first push that asks for it.
	small struct {
		once sync.Once
		part smallPart
	}
}

// Encodings is the number of forms in which a Run can be kept.
const Encodings = 6

type chunk struct {
	tips    []refdb.Tip
	encoded [Encodings]struct {
		once  sync.Once
		bytes []byte
	}
}

// Run is some refs that are next to each other in an answer. Its Tips must not be changed.
type Run struct {
	Tips  []refdb.Tip
	chunk *chunk
}

// Shared reports whether other requests are sent the same run, so that its encodings are kept.
func (r Run) Shared() bool { return r.chunk != nil }

// Encoded returns a shared run in one of its forms. Only the first to ask for that form calls encode.
func (r Run) Encoded(form int, encode func() []byte) []byte {
	kept := &r.chunk.encoded[form]
	kept.once.Do(func() { kept.bytes = encode() })
	return kept.bytes
}

// Find returns the tip of a ref, if it is in the run.
func (r Run) Find(ref string) (refdb.Tip, bool) {
	if r.Tips[0].Ref <= ref && ref <= r.Tips[len(r.Tips)-1].Ref {
		if at, found := search(r.Tips, ref); found {
			return r.Tips[at], true
		}
	}
	return refdb.Tip{}, false
}

// search returns the place of the first tip whose ref is not before name.
func search(tips []refdb.Tip, name string) (at int, found bool) {
	return slices.BinarySearchFunc(tips, name, func(tip refdb.Tip, name string) int {
		return strings.Compare(tip.Ref, name)
	})
}

func newListing(c *policy, tips []refdb.Tip) *listing {
	l := new(listing)
	l.add(c, tips)
	l.findAnnotated()
	return l
}

// add appends tips, as chunks of even length.
func (l *listing) add(c *policy, tips []refdb.Tip) {
	for l.refs += len(tips); len(tips) > 0; {
		n := len(tips)
		if border, ok := c.nextBorder(tips[0].Ref); ok {
			n, _ = search(tips, border)
		}
		n /= (n + chunkRefs - 1) / chunkRefs
		l.chunks, tips = append(l.chunks, &chunk{tips: slices.Clone(tips[:n])}), tips[n:]
	}
}

func (l *listing) findAnnotated() {
	l.annotated = nil
	for _, run := range l.runs(tags) {
		for _, tip := range run.Tips {
			if !tip.Peeled.IsZero() {
				l.annotated = append(l.annotated, tip)
			}
		}
	}
	slices.SortStableFunc(l.annotated, refdb.ByPeeled)
}

// with returns the listing after some changes, of which a later one overrides an earlier.
func (l *listing) with(c *policy, changes []refdb.Tip) *listing {
	if len(changes) == 0 {
		return l
	}
	latest := make(map[string]refdb.Tip, len(changes))
	for _, tip := range changes {
		latest[tip.Ref] = tip
	}
	rest := slices.SortedFunc(maps.Values(latest), byRef)
	next := &listing{chunks: make([]*chunk, 0, len(l.chunks)+len(rest)), refs: l.refs, annotated: l.annotated}
	old := l.chunks
	for len(rest) > 0 && len(old) > 0 {
		i, n := chunkFor(old, rest[0].Ref), len(rest)
		if i+1 < len(old) {
			n, _ = search(rest, old[i+1].tips[0].Ref)
		}
		next.chunks, next.refs = append(next.chunks, old[:i]...), next.refs-len(old[i].tips)
		next.add(c, existing(slices.Concat(rest[:n], old[i].tips)))
		old, rest = old[i+1:], rest[n:]
	}
	next.chunks = append(next.chunks, old...)
	next.add(c, existing(rest)) // These are left only if there was no chunk.

	if fewest := next.refs/chunkRefs + len(c.borders); len(next.chunks) > 4*fewest {
		var all []refdb.Tip
		for _, small := range next.chunks {
			all = append(all, small.tips...)
		}
		return newListing(c, all)
	}
	if slices.ContainsFunc(changes, func(tip refdb.Tip) bool { return strings.HasPrefix(tip.Ref, tags) }) {
		next.findAnnotated()
	}
	return next
}

// chunkFor returns the place of the chunk in which a ref is, or would be.
func chunkFor(chunks []*chunk, ref string) int {
	return max(sort.Search(len(chunks), func(i int) bool { return chunks[i].tips[0].Ref > ref })-1, 0)
}

// chunksOf returns the chunks of the branches, the tags or all refs, as the prefix says.
func (l *listing) chunksOf(prefix string) []*chunk {
	rest := l.chunks[sort.Search(len(l.chunks), func(i int) bool { return l.chunks[i].tips[0].Ref >= prefix }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(rest[i].tips[0].Ref, prefix) })]
}

// runs is chunksOf for any number of prefixes.
func (l *listing) runs(prefixes ...string) (runs []Run) {
	chunks := l.chunks
	if len(prefixes) == 1 {
		chunks = l.chunksOf(prefixes[0])
	}
	for _, c := range chunks {
		if hasAnyPrefix(c.tips[0].Ref, prefixes) {
			runs = append(runs, Run{c.tips, c})
		}
	}
	return runs
}

// below returns the refs that have a prefix. If they are more than most, it may leave out some of the rest.
func (l *listing) below(prefix string, most int) (tips []refdb.Tip) {
	for i, end := chunkFor(l.chunks, prefix), refstore.Below(prefix).End; i < len(l.chunks) && len(tips) <= most; i++ {
		from, _ := search(l.chunks[i].tips, prefix)
		to, _ := search(l.chunks[i].tips, end)
		if tips = append(tips, l.chunks[i].tips[from:to]...); to < len(l.chunks[i].tips) {
			break
		}
	}
	return tips
}

// tip returns the tip of a listed ref, whose ID is zero if it does not exist.
func (l *listing) tip(ref string) refdb.Tip {
	if len(l.chunks) > 0 {
		if tip, ok := (Run{Tips: l.chunks[chunkFor(l.chunks, ref)].tips}).Find(ref); ok {
			return tip
		}
	}
	return refdb.Tip{Ref: ref}
}
