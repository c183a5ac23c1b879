package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/browse"
)

const (
	tagPrefix = "refs/tags/"
	// maxMatchingRefs is large, since GitHub's clients expect all the matching refs on one page.
	maxMatchingRefs = 10_000
	refsTypedAtOnce = 256
)

type gitRef struct {
	Ref    string  `json:"ref"`
	URL    string  `json:"url"`
	Object pointer `json:"object"`
}

func (r request) presentRef(ref string, t object.Type, id object.ID) gitRef {
	return gitRef{ref, r.apiURL("/git/" + ref), r.pointTo(t, id)}
}

func (r *reading) oneRef(ctx context.Context) (any, error) {
	record, err := browse.Ref(ctx, r.objects, r.ref())
	if err != nil {
		return nil, err
	}
	tip, err := r.objects.TipRoot(ctx, record)
	return r.presentRef(r.ref(), tip.Type, tip.ID), err
}

func (r *reading) matchingRefs(ctx context.Context) (any, error) {
	tips, err := listTips(ctx, r, r.paged(maxMatchingRefs, maxMatchingRefs), r.ref(), func(tip refdb.Tip) (refdb.Tip, bool) { return tip, true })
	if err != nil {
		return nil, err
	}
	refs := []gitRef{}
	for some := range slices.Chunk(tips, refsTypedAtOnce) {
		typed, err := r.withTypes(ctx, some)
		if err != nil {
			return nil, err
		}
		refs = append(refs, typed...)
	}
	return refs, nil
}

// withTypes reads again each ref that is neither a branch nor an annotated tag, since it may point to a tree or a blob.
func (r *reading) withTypes(ctx context.Context, tips []refdb.Tip) (refs []gitRef, _ error) {
	var others []string
	for _, tip := range tips {
		switch {
		case !tip.Peeled.IsZero():
			refs = append(refs, r.presentRef(tip.Ref, object.TypeTag, tip.ID))
		case strings.HasPrefix(tip.Ref, branchPrefix):
			refs = append(refs, r.presentRef(tip.Ref, object.TypeCommit, tip.ID))
		default:
			others = append(others, tip.Ref)
		}
	}
	records, errs := r.objects.RefDB.ReadAll(ctx, r.Repo.ID, others)
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(record *refdb.Record) bool { return !record.Exists() })
	var lines objectdb.Scope
	for _, record := range records {
		lines = append(lines, r.objects.Open(record.Line).Whole())
	}
	lines.OpenPacks(ctx)
	for _, record := range records {
		tip, err := r.objects.TipRoot(ctx, record)
		if err != nil {
			return nil, err
		}
		refs = append(refs, r.presentRef(record.Ref(), tip.Type, tip.ID))
	}
	slices.SortFunc(refs, func(a, b gitRef) int { return cmp.Compare(a.Ref, b.Ref) })
	return refs, nil
}

// refOrRefs is GitHub's older route, which many clients still use.
func (r *reading) refOrRefs(ctx context.Context) (any, error) {
	if one, err := r.oneRef(ctx); !errors.Is(err, browse.ErrNotFound) {
		return one, err
	}
	all, err := r.matchingRefs(ctx)
	if err == nil && len(all.([]gitRef))+r.listed.start() == 0 {
		err = browse.ErrNotFound
	}
	return all, err
}

type branch struct {
	Name string `json:"name"`
	// Commit is a pointer in a list, and otherwise a repoCommit.
	Commit    any  `json:"commit"`
	Protected bool `json:"protected"`
}

func (r *reading) branches(ctx context.Context) (any, error) {
	wanted, unfiltered := strconv.ParseBool(r.query("protected"))
	return listTips(ctx, r, r.paged(defaultGitHubPageItems, maxGitHubPageItems), branchPrefix, func(tip refdb.Tip) (branch, bool) {
		shown := branch{strings.TrimPrefix(tip.Ref, branchPrefix), r.pointToTip(tip), r.Repo.RuleFor(tip.Ref).Protects()}
		return shown, unfiltered != nil || shown.Protected == wanted
	})
}

func (r request) pointToTip(tip refdb.Tip) pointer {
	id := cmp.Or(tip.Peeled, tip.ID)
	return pointer{SHA: id, URL: r.apiURL("/commits/" + id.String())}
}

func (r *reading) oneBranch(ctx context.Context) (any, error) {
	name := r.http.PathValue("name")
	record, err := browse.Ref(ctx, r.objects, branchPrefix+name)
	if err != nil {
		return nil, ifMissing(err, notFound("Branch not found"))
	}
	tip, err := r.objects.TipRoot(ctx, record)
	if err == nil {
		_, err = r.reveal(ctx, tip)
	}
	if err != nil {
		return nil, err
	}
	shown, err := r.presentCommits(ctx, tip)
	return branch{name, shown[0], r.Repo.RuleFor(record.Ref()).Protects()}, err
}

type repoTag struct {
	Name       string  `json:"name"`
	Commit     pointer `json:"commit"`
	TarballURL string  `json:"tarball_url"`
	ZipballURL string  `json:"zipball_url"`
}

func (r *reading) tags(ctx context.Context) (any, error) {
	return listTips(ctx, r, r.paged(defaultGitHubPageItems, maxGitHubPageItems), tagPrefix, func(tip refdb.Tip) (repoTag, bool) {
		name := strings.TrimPrefix(tip.Ref, tagPrefix)
		return repoTag{name, r.pointToTip(tip), r.apiURL("/tarball/" + tip.Ref), r.apiURL("/zipball/" + tip.Ref)}, true
	})
}
