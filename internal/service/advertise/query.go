package advertise

import (
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/protocol"
)

const head = "HEAD"

// forms are the names that Git tries for a short name, in its order of preference. It sends them all
// as prefixes, though it will take only an exact match.
var forms = [...][2]string{
	{"", ""}, {allRefs, ""}, {tags, ""}, {branches, ""}, {"refs/remotes/", ""}, {"refs/remotes/", "/HEAD"},
}

// tagForm is the place among them of a tag's.
const tagForm = 2

// formsOf returns those of a name. They share their memory.
func formsOf(name string) (all [len(forms)]string) {
	const mostAdded = len("refs/remotes//HEAD")
	var text strings.Builder
	text.Grow(len(forms) * (len(name) + mostAdded))
	for i, form := range forms {
		start := text.Len()
		text.WriteString(form[0])
		text.WriteString(name)
		text.WriteString(form[1])
		all[i] = text.String()[start:]
	}
	return all
}

// query is what a client means by the prefixes that it sends.
type query struct {
	head bool
	// names were asked for by the user, and may be short.
	names []string
	// upstream, if set, is where Git puts the current branch's upstream. If it is not a ref, it may be the start of a glob.
	upstream string
	// lastGlob, if set, is one of the globs, and is where a clone of one branch would put the upstream of another.
	lastGlob string
	// wide prefixes are sent by routine commands, and are answered with the listed refs and the caller's own.
	wide []string
	// complete prefixes are answered in full.
	complete []string
	// globs are those of them that the user chose, below the branches, the tags or another namespace.
	globs []string
	// globsTags says that the only wide prefix is the tags', and that it came twice. Only a fetch of refs/tags/* asks so.
	globsTags bool
}

// parseQuery takes each prefix for a glob's, unless it is one of the forms of a name, or may be an upstream.
func parseQuery(prefixes []string, scope string) (q query) {
	if len(prefixes) == 0 {
		q.head, q.wide = true, []string{allRefs}
	}
	times := make(map[string]int, len(prefixes))
	for _, prefix := range prefixes {
		times[prefix]++
	}
	last, tagsTwice := lastRefspec(prefixes), times[tags] > 1
	mayBeUpstream := strings.HasPrefix(last, branches) && !strings.HasSuffix(last, "/")
	repeated := times[last] > 1
	for _, prefix := range prefixes {
		name, ok := lastForm(prefix)
		if !ok || times[prefix] <= 0 {
			continue
		}
		if all := formsOf(name); times[all[tagForm]] > 0 {
			for _, form := range all {
				times[form]--
			}
			if meansHead(name) {
				q.head = true
			} else {
				q.names = append(q.names, name)
			}
		}
	}
	// An upstream is one of all the branches, or repeats a name.
	isAskedAgain := repeated || times[branches] > 0
	if mayBeUpstream && times[last] == 1 && isAskedAgain {
		q.upstream, times[last] = last, 0
	} else if mayBeUpstream && times[last] == 1 && len(q.names) > 0 {
		q.lastGlob = last
	}
	for _, prefix := range prefixes {
		if times[prefix] > 0 {
			q.add(prefix)
			times[prefix] = 0
		}
	}
	if scope != "" {
		q.widen(scope)
	}
	q.wide = slices.DeleteFunc(q.wide, func(prefix string) bool { return hasAnyPrefix(prefix, q.complete) })
	q.globsTags = tagsTwice && slices.Equal(q.wide, []string{tags})
	return q
}

// lastRefspec returns the last prefix, but for those that Git adds to any fetch. An upstream follows every refspec.
func lastRefspec(prefixes []string) string {
	for _, added := range []string{head, tags, head} {
		if len(prefixes) > 0 && prefixes[len(prefixes)-1] == added {
			prefixes = prefixes[:len(prefixes)-1]
		}
	}
	if len(prefixes) == 0 {
		return ""
	}
	return prefixes[len(prefixes)-1]
}

// meansHead is true of no name as well, which is how Git asks for the source of a refspec such as ":topic".
func meansHead(name string) bool { return name == head || name == "" }

func lastForm(prefix string) (name string, ok bool) {
	last := forms[len(forms)-1]
	if name, ok = strings.CutPrefix(prefix, last[0]); ok {
		return strings.CutSuffix(name, last[1])
	}
	return "", false
}

func (q *query) add(prefix string) {
	q.head = q.head || strings.HasPrefix(head, prefix)
	switch {
	case prefix == branches || prefix == tags:
		q.wide = append(q.wide, prefix)
	case strings.HasPrefix(allRefs, prefix):
		q.complete = append(q.complete, allRefs)
	case !strings.HasPrefix(prefix, allRefs):
	default:
		q.complete, q.globs = append(q.complete, prefix), append(q.globs, prefix)
	}
}

// takeForUpstream says that the last glob is likely an upstream. It is still answered in full, unless it is crowded.
func (q *query) takeForUpstream(isCrowded bool) {
	isLast := func(prefix string) bool { return prefix == q.lastGlob }
	q.globs = slices.DeleteFunc(q.globs, isLast)
	if isCrowded {
		q.upstream, q.complete = q.lastGlob, slices.DeleteFunc(q.complete, isLast)
	}
}

// widen has the part of each wide prefix that is within a URL's scope answered in full.
func (q *query) widen(scope string) {
	for _, prefix := range q.wide {
		if strings.HasPrefix(prefix, scope) {
			q.complete = append(q.complete, prefix)
		} else if strings.HasPrefix(scope, prefix) {
			q.complete = append(q.complete, scope)
		}
	}
}

// candidates returns the refs that a name may mean. Those of a short name share a slot. A full name
// wins if it exists, so its other forms, which are in another slot, are only a fallback.
func candidates(name string) (first, fallback []string) {
	all := formsOf(name)
	if strings.HasPrefix(name, allRefs) {
		return all[:1:1], all[1:]
	}
	return all[1:], nil
}

// likelyRef returns the ref that a query for one name most likely means, or "" for any other query.
func (q *query) likelyRef() string {
	if len(q.names) != 1 {
		return ""
	}
	ref := q.names[0]
	if !strings.HasPrefix(ref, allRefs) {
		ref = branches + ref
	}
	hasOtherUpstream := q.upstream != "" && q.upstream != ref
	if protocol.CheckRefName(ref) != nil || hasOtherUpstream {
		return ""
	}
	return ref
}

// NamedRef returns a ref that has the slot of the first one that some prefixes ask for by name, if any.
func NamedRef(prefixes []string) string {
	for _, prefix := range prefixes {
		if name, ok := lastForm(prefix); ok && !meansHead(name) {
			if strings.HasPrefix(name, allRefs) {
				return name
			}
			return allRefs + name
		}
	}
	return ""
}
