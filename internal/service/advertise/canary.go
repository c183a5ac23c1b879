package advertise

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"coppice.dev/coppice/internal/repo/refdb"
)

// With --mirror or --prune, Git deletes each ref that the push is shown and that the clone lacks. That is right only
// if the push and the clone were both shown everything. Otherwise it spares a ref that was to go, or deletes one that
// the clone never saw. Neither option is on the wire.
//
// So an advertisement that is not complete has *canaries*: refs that do not exist, and that no clone has. Their ids
// are zero. Only a pruning push asks to delete one, and the gateway then refuses all of that push's deletions.
//
// Git prunes only what its glob matches, and a glob is a prefix, one * and a suffix. A ref's own canary begins and ends
// with the ref's name, so it matches every glob that the ref does. Each unlisted ref that is shown has one, since the
// clone may lack it. Refs that are too many to have one each make do with that of their folder.
//
// A negative refspec is such a glob too, and can match a ref's own canary though it spares the ref, as ^refs/heads/*/fix
// does for refs/heads/fix. So an unlisted ref that is shown also has *cut* canaries, which are its name with the mark put in
// at one place. A glob matches one of those only if it matches the ref, and only if its * can stand at that place.
// Every cut is needed, so their bytes grow with the square of a name's length. A name that is too long for that has none, and
// no push may delete its ref but through a URL that lists it.
//
//	of a ref      refs/heads/a/fix/NOT_ALL_REFS_ARE_SHOWN/refs/heads/a/fix
//	cut           refs/heads/a/XNOT_ALL_REFS_ARE_SHOWNXfix
//	of a folder   refs/heads/a/NOT_ALL_REFS_ARE_SHOWN

const (
	// canaryName is in every canary's name. No ref may have it.
	canaryName = "NOT_ALL_REFS_ARE_SHOWN"
	// cutMark begins and ends with a character that no refspec is likely to have beside its *. It has no punctuation, at which
	// a tool might cut a canary's name short, and so take it for a ref's.
	cutMark = "X" + canaryName + "X"
	// maxCanaryBytes bounds the canaries of the repository's folders, and again those of the folders that a push is shown.
	maxCanaryBytes = 3 << 10
	// maxCutNameBytes is the longest name that has cut canaries, which then take 80 KiB (I7).
	maxCutNameBytes = 256
)

// IsCanary reports whether a name is of the kind that is kept for canaries.
func IsCanary(ref string) bool { return strings.Contains(ref, canaryName) }

func canaryOf(ref string) string { return ref + "/" + canaryName + "/" + ref }

// LacksCanaries reports whether a push could prune a ref that its clone was never shown, and not give itself away. That goes
// by the name alone, since the view may have changed since the advertisement.
func (v *Views) LacksCanaries(c Caller, ref string) bool {
	return len(ref) > maxCutNameBytes && v.stateOf(c.Repo).hides(ref, c.Scope)
}

// refsToCut returns those of the refs that are shown which get cut canaries.
func (s *repoState) refsToCut(shown []refdb.Tip, scope string) (refs []string) {
	for _, tip := range shown {
		if len(tip.Ref) <= maxCutNameBytes && s.hides(tip.Ref, scope) {
			refs = append(refs, tip.Ref)
		}
	}
	return refs
}

// thenCuts yields some refs, and then the cut canaries of some names. To put the cuts in name order would keep them
// all in memory for as long as the client takes to read, and no client needs that.
func thenCuts(refs iter.Seq2[refdb.Tip, error], names []string) iter.Seq2[refdb.Tip, error] {
	return func(yield func(refdb.Tip, error) bool) {
		for tip, err := range refs {
			if !yield(tip, err) || err != nil {
				return
			}
		}
		for _, name := range names {
			for at := len(allRefs); at <= len(name); at++ {
				before, after := name[:at], name[at:]
				if (after == "" || utf8.RuneStart(after[0])) && !yield(refdb.Tip{Ref: before + cutMark + after}, nil) {
					return
				}
			}
		}
	}
}

// folders are prefixes of ref names, such as refs/heads/ and refs/heads/agents/. Only an unlisted prefix may end
// without a slash.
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

// sight is what was read for a push's advertisement, and what may be missing from that.
type sight struct {
	// shown are in name order.
	shown []refdb.Tip
	// known are refs that exist, or lately did. Those that are not shown get a canary each.
	known []refdb.Tip
	// doubtful are the folders that may have refs which are neither.
	doubtful folders
}

// doubtfulFolders returns the folders that get a canary if some refs were not read, of which any may be anywhere.
func (s *repoState) doubtfulFolders(read []refdb.Tip, known folders) folders {
	certain := folders{branches, tags}
	for _, u := range s.Listing.Unlisted {
		certain = certain.add(u.Prefix)
		if !strings.HasSuffix(u.Prefix, "/") {
			certain = append(certain, u.Prefix)
		}
	}
	return append(certain.addTips(read).widest(nil), known...)
}

// unlistedFolders returns the folders that get a canary if all refs were read. Their refs have one each as well, but a
// negative refspec may exclude those.
func (s *repoState) unlistedFolders(all []refdb.Tip, scope string) (found folders) {
	for _, tip := range all {
		if s.hides(tip.Ref, scope) {
			found = found.add(tip.Ref)
		}
	}
	return found.widest(nil)
}

func inScope(name, scope string) bool { return scope != "" && strings.HasPrefix(name, scope) }

// hides reports whether a ref is unlisted, and outside the URL's scope.
func (s *repoState) hides(ref, scope string) bool {
	return s.unlisted.Contains(ref) && !inScope(ref, scope)
}

// shownBytes is the room that a ref takes in an advertisement, with any canary of its own but the cut ones.
func (s *repoState) shownBytes(ref string) int {
	if s.unlisted.Contains(ref) {
		return 2*refLineBytes + 3*len(ref) + len("/"+canaryName+"/")
	}
	return refLineBytes + len(ref)
}

// canaries returns the uncut canaries of a sight in name order, but for what the URL's scope lists in full.
func (s *repoState) canaries(of sight, scope string) (names []string) {
	for _, folder := range of.doubtful {
		if !inScope(folder, scope) {
			names = append(names, folder+canaryName)
		}
	}
	for _, tip := range of.shown {
		if s.hides(tip.Ref, scope) {
			names = append(names, canaryOf(tip.Ref))
		}
	}
	for _, tip := range of.known {
		if _, shown := search(of.shown, tip.Ref); !shown && !inScope(tip.Ref, scope) {
			names = append(names, canaryOf(tip.Ref))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// withCanaries yields some refs, and some canaries in their places among them.
func withCanaries(refs iter.Seq2[refdb.Tip, error], canaries []string) iter.Seq2[refdb.Tip, error] {
	return func(yield func(refdb.Tip, error) bool) {
		rest := canaries
		for tip, err := range refs {
			for ; len(rest) > 0 && rest[0] < tip.Ref; rest = rest[1:] {
				if !yield(refdb.Tip{Ref: rest[0]}, nil) {
					return
				}
			}
			if !yield(tip, err) || err != nil {
				return
			}
		}
		for ; len(rest) > 0 && yield(refdb.Tip{Ref: rest[0]}, nil); rest = rest[1:] {
		}
	}
}
