package advertise

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// With --mirror or --prune, Git deletes each ref that the push is shown and that the clone lacks. That is right only
// if the push and the clone were both shown everything. Otherwise it spares a ref that was to go, or deletes one that
// the clone never saw. Neither option is on the wire.
//
// So an advertisement that is not complete has *canaries*: refs that do not exist, and that no clone has. Only a
// pruning push asks to delete one, and the gateway then refuses all of that push's deletions. A glob such as
// refs/heads/stale/* matches only what is in its folder, so each folder has a canary of its own. So has each
// unlisted ref that is shown, since the clone may lack it: any glob that ends in * and matches NAME matches NAME/x too.

const (
	// canaryName is the last part of every canary's name. No ref may have it.
	canaryName = "NOT_ALL_REFS_ARE_SHOWN"
	// maxCanaryBytes bounds the canaries of the repository's folders, and again those of the folders that a push is shown.
	maxCanaryBytes = 3 << 10

	// A node looks for new folders once in foldersTTL, or in foldersTTLPerShard for each shard that it has to ask.
	foldersTTL, foldersTTLPerShard = time.Second, 50 * time.Millisecond
)

// IsCanary reports whether a name is of the kind that is kept for canaries.
func IsCanary(ref string) bool { return strings.HasSuffix(ref, "/"+canaryName) }

// folders are prefixes of ref names that end with a slash, such as refs/heads/ and refs/heads/agents/.
type folders []string

// add appends the folders that a name is in. Names that are added in order add each folder once.
func (f folders) add(name string) folders {
	for end := len(allRefs) + 1; end <= len(name); end++ {
		if name[end-1] == '/' && (len(f) == 0 || !strings.HasPrefix(f[len(f)-1], name[:end])) {
			f = append(f, name[:end])
		}
	}
	return f
}

func (f folders) addTips(tips []refdb.Tip) folders {
	for _, tip := range tips {
		f = f.add(tip.Ref)
	}
	return f
}

// widest returns as many of the folders as there is room for, outermost first. Those of others fill what room is left.
func (f folders) widest(others folders) (kept folders) {
	depth := func(folder string) int {
		if isWide(folder) {
			return 0
		}
		return strings.Count(folder, "/")
	}
	slices.SortFunc(f, func(a, b string) int { return cmp.Or(depth(a)-depth(b), strings.Compare(a, b)) })
	room := maxCanaryBytes
	for _, folder := range slices.Concat(f, others) {
		if bytes := refLineBytes + len(folder) + len(canaryName); bytes <= room && !slices.Contains(kept, folder) {
			kept, room = append(kept, strings.Clone(folder)), room-bytes
		}
	}
	return kept
}

// knownFolders returns the folders in which this node has seen listed refs. One that has been emptied is not
// forgotten, since it is likely to fill again.
func (v *Views) knownFolders(ctx context.Context, s *repoState) folders {
	shards := v.catalog.State().Shards
	ttl := min(max(foldersTTL, foldersTTLPerShard*time.Duration(len(shards))), sizeTTL)
	return s.folders.get(ctx, ttl, func(ctx context.Context, old folders) (folders, error) {
		for shard := range shards {
			if v.isDown(shard) {
				return nil, refstore.ErrUnavailable // A push must not wait for a shard that it does not need.
			}
		}
		listed, err := v.refresh(s).wait(ctx)
		if err != nil {
			return nil, err
		}
		var found folders
		for _, run := range listed.runs(allRefs) {
			found = found.addTips(run.Tips)
		}
		return found.widest(old), nil
	})
}

// doubtfulFolders returns the folders that get a canary if some refs were not read, of which any may be anywhere.
func (v *Views) doubtfulFolders(ctx context.Context, s *repoState, read []refdb.Tip) folders {
	certain := folders{branches, tags}
	for _, u := range s.Listing.Unlisted {
		certain = certain.add(u.Prefix)
	}
	return append(certain.addTips(read).widest(nil), v.knownFolders(ctx, s)...)
}

// unlistedFolders returns the folders that get a canary if all refs were read. A ref that is in the view counts, since it
// may not have been there when the clone was made.
func (s *repoState) unlistedFolders(all []refdb.Tip, scope string) (found folders) {
	for _, tip := range all {
		if s.unlisted.Contains(tip.Ref) && !inScope(tip.Ref, scope) {
			found = found.add(tip.Ref)
		}
	}
	return found.widest(nil)
}

func inScope(name, scope string) bool { return scope != "" && strings.HasPrefix(name, scope) }

// addUnlisted appends a folder that is named after each unlisted ref.
func (f folders) addUnlisted(s *repoState, shown []refdb.Tip) folders {
	for _, tip := range shown {
		if s.unlisted.Contains(tip.Ref) {
			f = append(f, tip.Ref+"/")
		}
	}
	return f
}

// shownBytes is the room that a ref takes in an advertisement, with any canary of its own.
func (s *repoState) shownBytes(ref string) int {
	if s.unlisted.Contains(ref) {
		return 2*(refLineBytes+len(ref)) + len("/"+canaryName)
	}
	return refLineBytes + len(ref)
}

// canaries returns, in name order, a canary for each folder that the URL's scope does not list in full. Some clients
// look up the ids that they are shown, so a canary has one that is shown anyway, if there is any.
func (f folders) canaries(scope string, tips []refdb.Tip, haves []object.ID) (canaries []refdb.Tip) {
	id := object.ID{0: 1}
	if len(tips) > 0 {
		id = tips[0].ID
	} else if len(haves) > 0 {
		id = haves[0]
	}
	for _, folder := range f {
		if !inScope(folder, scope) {
			canaries = append(canaries, refdb.Tip{Ref: folder + canaryName, ID: id})
		}
	}
	return existing(canaries)
}

// withCanaries yields some refs, and some canaries in their places among them.
func withCanaries(refs iter.Seq2[refdb.Tip, error], canaries []refdb.Tip) iter.Seq2[refdb.Tip, error] {
	return func(yield func(refdb.Tip, error) bool) {
		rest := canaries
		for tip, err := range refs {
			for ; len(rest) > 0 && rest[0].Ref < tip.Ref; rest = rest[1:] {
				if !yield(rest[0], nil) {
					return
				}
			}
			if !yield(tip, err) || err != nil {
				return
			}
		}
		for ; len(rest) > 0 && yield(rest[0], nil); rest = rest[1:] {
		}
	}
}
