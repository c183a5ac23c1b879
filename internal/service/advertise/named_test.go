package advertise

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/index"
)

// fetchEach fetches some branches by name, a hundred to a command.
func (w *world) fetchEach(v *Lister, c Caller, names []string) error {
	for some := range slices.Chunk(names, 100) {
		var prefixes []string
		for _, name := range some {
			prefixes = append(prefixes, byName(name)...)
		}
		time.Sleep(time.Millisecond)
		if _, err := w.forFetch(v, c, prefixes...); err != nil {
			return err
		}
	}
	return nil
}

func TestAFetchListsEveryRefThatWasNamedAndAPushTheLatest(t *testing.T) {
	inWorld(t, 300, func(w *world) {
		v, reviewer, named := w.gateway(), w.user("reviewer"), numbered("others", 0, 200)
		for _, name := range named {
			w.wantFetch(v, reviewer, byName(name), name)
			time.Sleep(time.Millisecond)
		}
		for range 3 { // Names that are in use do not expire.
			w.wantFetch(w.gateway(), reviewer, []string{branches}, besideMain(named)...)
			w.wantPush(w.gateway(), reviewer, besideMain(named[200-recentNames:])...)
			time.Sleep(noteTTL / 2)
		}
	})
}

func TestANarrowGlobIsRememberedAndAWideOneSaysThatItIsNot(t *testing.T) {
	inWorld(t, keptNames+1, func(w *world) {
		v, reviewer := w.gateway(), w.user("reviewer")
		w.createAs(w.user("author"), "stack", 3)
		stack := numbered("stack", 0, 3)
		w.wantFetch(v, reviewer, []string{branches + "stack/"}, stack...)
		w.wantBoth(reviewer, besideMain(stack))
		w.create(numbered("refs/pull", 0, recentNames)...) // Some remotes fetch these every time.
		for prefix, wantsNotice := range map[string]bool{allRefs: false, "refs/pull/": false, branches + "others/": true} {
			time.Sleep(time.Second)
			w.forFetch(v, reviewer, prefix)
			if notice := w.noticeFor(v, reviewer); strings.Contains(notice, "/~/PREFIX") != wantsNotice {
				t.Errorf("a fetch of %s says %q", prefix, notice)
			}
			w.wantBoth(reviewer, besideMain(stack))
		}
	})
}

func TestALongStackCanBePushedInParts(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, ann := w.gateway(), w.user("ann")
		w.createMany(ann, "stack/a", recentNames) // She has pushed these.
		w.createMany(w.user("bob"), "stack/b", recentNames)
		w.forFetch(v, ann, branches+"stack/")
		w.wantPush(v, ann, besideMain(numbered("stack/a", 0, recentNames), numbered("stack/b", 0, recentNames))...)
	})
}

func TestNoNameIsForgottenInSilence(t *testing.T) {
	const refs = index.MaxMembers + 200
	inWorld(t, refs, func(w *world) {
		v, all := w.gateway(), numbered("others", 0, refs)
		wantListed := func(c Caller, names []string) {
			t.Helper()
			if got, err := w.forFetch(w.gateway(), c, branches); !slices.Equal(got, besideMain(names)) {
				t.Errorf("%s is listed %d refs, not %d (%v)", c.Who.User, len(got)-1, len(names), err)
			}
		}
		told, named := w.user("told"), all[:tidyNames+100]
		w.fetchEach(v, told, named)
		_, done := v.Notice(w.t.Context(), told)
		done(false) // The negotiation goes on.
		wantListed(told, named)
		if notice := w.noticeFor(v, told); !strings.Contains(notice, "oldest 1100") || !strings.Contains(notice, "--shared") {
			t.Errorf("the fetch says %q", notice)
		}
		wantListed(told, named[len(named)-keptNames:])

		// This caller has every commit already, so it is sent no pack.
		failed := w.user("failed")
		err := w.fetchEach(v, failed, all[:4000])
		wantListed(failed, all[:4000])
		if _, ok := errors.AsType[*ForgottenError](w.fetchEach(v, failed, all[4000:])); !ok || err != nil {
			t.Errorf("the fetch that had no room did not say so (%v)", err)
		}
		w.fetchEach(v, failed, all[4000:])
		wantListed(failed, all[4000-keptNames:])

		// The names of deleted refs go first, and no one misses those.
		tidy := w.user("tidy")
		w.fetchEach(v, tidy, named)
		for _, name := range named[keptNames:] {
			w.Push(branches+name, object.ID{}, nil)
		}
		if notice := w.noticeFor(v, tidy); notice != "" {
			t.Errorf("the fetch says %q", notice)
		}
		wantListed(tidy, named[:keptNames])
	})
}

func TestAStrangersNamesDisplaceNoneOfACredentialsOwn(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice, stranger := w.gateway(), w.user("git"), w.shared("git")
		w.fetchEach(v, alice, numbered("others", 0, 30))
		for some := range slices.Chunk(numbered(branches+"flood", 0, index.MaxMembers), recentNames) {
			time.Sleep(time.Second)
			v.noteFetched(w.t.Context(), stranger, some)
		}
		w.wantFetch(v, alice, []string{branches}, besideMain(numbered("others", 0, 30))...)
	})
}
