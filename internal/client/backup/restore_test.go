package backup

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/push"
)

func TestDamageToAnyFileIsNamedAndNothingIsServed(t *testing.T) {
	ctx, w, store := t.Context(), sample(t), folder(t.TempDir())
	w.backup(store)
	files := must(store.List(ctx, dataDir))
	maps.Copy(files, must(store.List(ctx, backupsDir)))
	var repo string
	for name := range files {
		repo = newName("")
		sound := must(store.Get(ctx, name, 0, whole))
		flipped := bytes.Clone(sound)
		flipped[len(sound)/2] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:len(sound)-1]} {
			check(store.Put(ctx, name, damaged))
			if _, err := w.job(store, repo).Restore(ctx, ""); !isDamage(err) || !strings.Contains(err.Error(), name) {
				t.Fatalf("restoring with %s damaged: %v", name, err)
			}
			if problems := must(w.job(store, "").Verify(ctx, ""))[0].Problems; len(problems) != 1 || !strings.Contains(problems[0], name) {
				t.Errorf("verifying with %s damaged: %q", name, problems)
			}
			if w.catalog.State().RepoNamed(repo) != nil {
				t.Fatal("the repository is served")
			}
		}
		check(store.Put(ctx, name, sound))
	}
	must(w.job(store, repo).Restore(ctx, ""))
	w.checked(repo).wantTips(w.tips())
}

func TestAnInterruptedRestoreResumes(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	w.at(transfer.WriteLog.Name, 0, func() error { return errCut })
	if _, err := w.job(store, "copy").Restore(t.Context(), ""); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	w.at(transfer.Finish.Name, 0, func() error { return errCut })
	for _, want := range []error{errCut, nil} {
		job := w.job(store, "copy")
		if _, err := job.Restore(t.Context(), ""); !errors.Is(err, want) || job.Copied.Load() != 0 {
			t.Fatalf("after sending %d bytes of history again: %v", job.Copied.Load(), err)
		}
	}
	restored := w.checked("copy")
	restored.wantTips(w.tips())
	if got, want := len(restored.log("busy")), len(w.log("busy")); got != want {
		t.Errorf("the log has %d entries, and should have %d", got, want)
	}
}

func TestARestoreOfANewerBackupKeepsNothingOfAnInterruptedOne(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	w.at(transfer.Finish.Name, 0, func() error { return errCut })
	if _, err := w.job(store, "copy").Restore(t.Context(), ""); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	w.remove("hotfix")
	w.backup(store)
	must(w.job(store, "copy").Restore(t.Context(), ""))
	w.checked("copy").wantTips(w.tips())
	if w.catalog.State().LastHidden("copy", cluster.Purging) == nil {
		t.Error("the first restore's space does not come back")
	}
}

type frozenCatalog struct {
	cluster.Catalog
	state *cluster.State
}

func (c frozenCatalog) State() *cluster.State { return c.state }

func TestAWriteOfARestoreThatComesAfterItsEndIsFenced(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	var paused *refdb.DB
	w.at(transfer.Finish.Name, 0, func() error {
		paused = refdb.New(w.Refs, w.Cache, frozenCatalog{w.catalog, w.catalog.State()})
		return nil
	})
	restored := w.restore(store)
	record := *restored.Record(full("pointer"))
	restored.remove("pointer")
	record.Version = 0
	if err := paused.RestoreRef(t.Context(), restored.Repo.ID, record, nil); !errors.Is(err, refdb.ErrOutdated) {
		t.Errorf("a paused node brought back a deleted ref: %v", err)
	}
}

func TestARestoredRefHasItsTimeToLiveAfresh(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	check(w.catalog.UpdateRepo(t.Context(), "demo", func(repo *cluster.Repo) error {
		repo.Rules = []cluster.Rule{{Refs: "refs/heads/hot*", TTL: time.Hour}}
		return nil
	}))
	w.backup(store)
	restored := w.restore(store)
	for branch, kept := range map[string]bool{"hotfix": false, "release": true} {
		if got := restored.Record(full(branch)).Time; got.Equal(w.Record(full(branch)).Time) != kept {
			t.Errorf("%s has the time %v", branch, got)
		}
	}
}

func TestSavedCredentialsOpenTheRestoredRepositoryAndNoOther(t *testing.T) {
	ctx, w, elsewhere, store := t.Context(), newWorld(t), newWorld(t), folder(t.TempDir())
	second := must(w.catalog.CreateRepo(ctx, cluster.NewRepo("second")))
	for name, grant := range map[string]auth.Grant{
		"both":  {Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID, second.ID}},
		"taken": {Access: auth.Read, Repos: []cluster.RepoID{w.Repo.ID}},
		"other": {Access: auth.Read, Repos: []cluster.RepoID{second.ID}},
		"admin": {Access: auth.Admin},
	} {
		check(w.catalog.AddCredential(ctx, auth.NewToken("secret-"+name, name, grant)))
	}
	check(elsewhere.catalog.AddCredential(ctx, auth.NewToken("its own", "taken", auth.Grant{Access: auth.Admin})))
	jobs := []*Job{w.job(store, "demo"), w.job(store, "copy"), elsewhere.job(store, "copy")}
	for _, job := range jobs {
		job.Credentials = true
	}
	must(jobs[0].Backup(ctx))
	must(jobs[1].Restore(ctx, ""))
	must(jobs[2].Restore(ctx, ""))
	must(elsewhere.job(store, "bare").Restore(ctx, ""))
	opens := func(in *world, token, repo string) bool {
		c := in.catalog.Credential(auth.NewToken("secret-"+token, "", auth.Grant{}).ID)
		return c != nil && c.Allows(in.catalog.State().Repos.Get(repo).ID, auth.Read)
	}
	for _, c := range []struct {
		in          *world
		token, repo string
		want        bool
	}{
		{w, "both", "copy", true}, {w, "both", "second", true}, {w, "other", "copy", false},
		{elsewhere, "both", "copy", true}, {elsewhere, "both", "demo", false}, {elsewhere, "both", "bare", false},
		{elsewhere, "other", "copy", false}, {elsewhere, "admin", "copy", false}, {elsewhere, "taken", "copy", false},
	} {
		if opens(c.in, c.token, c.repo) != c.want {
			t.Errorf("%s opens %s: %v (in the same cluster: %v)", c.token, c.repo, !c.want, c.in == w)
		}
	}
	if len(elsewhere.warnings) != 1 || !strings.Contains(elsewhere.warnings[0], "taken") {
		t.Errorf("the warnings are %q", elsewhere.warnings)
	}
}

func TestAPartFromALaterReleaseIsKeptButNotRestored(t *testing.T) {
	ctx, w, store := t.Context(), sample(t), folder(t.TempDir())
	w.backup(store)
	s := must(openWhole(ctx, store, ""))
	s.Parts["wiki"], s.Parts[partLog] = s.Parts[partLog], nil
	check(s.write(ctx, store, backupsDir))
	if _, err := w.job(store, "copy").Restore(ctx, ""); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("restoring: %v", err)
	}
	must(Prune(ctx, store, 1))
	must(openWhole(ctx, store, ""))
}

func TestAFinishedRestoreCanBeRunAgainUntilARefMoves(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.grow("topic", "main", 1)
	w.backup(store)
	for _, move := range []func(*world){
		func(w *world) { w.grow("main", "main", 1) }, func(w *world) { w.grow("zoo", "main", 1) }, func(w *world) { w.remove("topic") },
	} {
		restored := w.restore(store)
		if _, err := w.job(store, restored.Repo.Name).Restore(t.Context(), ""); err != nil {
			t.Errorf("a repeat: %v", err)
		}
		move(restored)
		if _, err := w.job(store, restored.Repo.Name).Restore(t.Context(), ""); err == nil || !strings.Contains(err.Error(), "already exists") {
			t.Errorf("a repeat after a push: %v", err)
		}
	}
}

func TestARestoredLogEndsAsItsRefDoesThoughThatWasDeletedDuringTheBackup(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	want := map[string][]reflog.Entry{"gone": nil, "again": nil, "late": nil}
	for branch := range want {
		w.grow(branch, branch, 1)
	}
	w.before = func(step string, n int) error {
		switch {
		case step == transfer.ReadRefs.Name && n == 0:
			for _, branch := range []string{"gone", "again"} {
				w.grow(branch, branch, 20)
				w.remove(branch)
			}
			w.grow("again", "again", 1)
			for branch := range want {
				want[branch] = w.log(branch)
			}
		case step == transfer.ReadLog.Name && n == 0:
			w.grow("gone", "gone", 20)
			w.remove("late")
		}
		return nil
	}
	w.backup(store)
	restored := w.restore(store)
	for branch, log := range want {
		if got := restored.log(branch); !slices.Equal(got, log) {
			t.Errorf("the log of %s has %d entries, and should have %d", branch, len(got), len(log))
		}
	}
}

func TestARestoredLogShowsWhatWasGivenUp(t *testing.T) {
	ctx, w, store := t.Context(), sample(t), folder(t.TempDir())
	upTo := must(reflog.Drop(ctx, w.Store.RefDB, must(w.Store.RefDB.Archive(ctx, w.Repo.ID, w.Record(full("busy")).Key.Slot())), 0))
	w.grow("busy", "busy", 120)
	w.reclaim() // The note goes into a pack.
	w.backup(store)
	for _, w := range []*world{w, w.restore(store)} {
		_, err := reflog.Read(ctx, w.Store, w.Repo, full("busy"), time.Now().Add(time.Hour), 1000)
		if gap, shown := errors.AsType[*reflog.GapError](err); !shown || !gap.UpTo.Equal(upTo) {
			t.Errorf("the reader of %s is told: %v", w.Repo.Name, err)
		}
	}
}

// rotten is a Store that cannot read one file.
type rotten struct {
	Store
	name string
}

func (s rotten) Get(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if name == s.name {
		return nil, syscall.EIO
	}
	return s.Store.Get(ctx, name, offset, size)
}

func TestAFileThatCannotBeReadIsNamed(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.backup(store)
	for name := range must(store.List(ctx, dataDir)) {
		job := w.job(rotten{store, name}, "copy")
		if verified, err := job.Verify(ctx, ""); err != nil || !strings.Contains(strings.Join(verified[0].Problems, ""), name) {
			t.Errorf("verifying without %s: %+v, %v", name, verified, err)
		}
		if _, err := job.Restore(ctx, ""); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("restoring without %s: %v", name, err)
		}
	}
}

func TestARestoreThatAsksForMoreThanAFinishedOneGaveIsNoRepeat(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	check(w.catalog.AddCredential(ctx, auth.NewToken("secret", "agent", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID}})))
	withCredentials := func(repo string) *Job {
		job := w.job(store, repo)
		job.Credentials = true
		return job
	}
	must(withCredentials("demo").Backup(ctx))
	must(w.job(store, "bare").Restore(ctx, ""))
	if _, err := withCredentials("bare").Restore(ctx, ""); err == nil || !strings.Contains(err.Error(), "agent") {
		t.Errorf("asking for credentials only the second time: %v", err)
	}
	for range 2 {
		must(withCredentials("whole").Restore(ctx, ""))
	}
	check(w.catalog.UpdateRepo(ctx, "whole", func(repo *cluster.Repo) error {
		repo.Rules = []cluster.Rule{{Refs: "refs/*", TTL: time.Hour}}
		return nil
	}))
	if _, err := withCredentials("whole").Restore(ctx, ""); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("a repeat after a change of rules: %v", err)
	}
}

func TestAResumedRestoreBuildsOnNoPackThatHasGone(t *testing.T) {
	for _, losesHistory := range []bool{true, false} {
		ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 1)
		w.grow("topic", "main", 1)
		w.addFiles(5000)
		w.backup(store)
		w.at(transfer.Finish.Name, 0, func() error { return errCut })
		_, _ = w.job(store, "copy").Restore(ctx, "")
		hidden := w.catalog.State().LastRepo
		lost := must(w.Store.RefDB.LFSFiles(ctx, hidden, "", 0))[0]
		if losesHistory {
			lost = must(w.Store.RefDB.Read(ctx, hidden, full("topic")))
		}
		check(w.Packs.Delete(ctx, lost.Locations()...))
		if losesHistory {
			if _, err := w.job(store, "copy").Restore(ctx, ""); err == nil || w.catalog.State().RepoNamed("copy") != nil {
				t.Errorf("the restore went on: %v", err)
				continue
			}
		}
		must(w.job(store, "copy").Restore(ctx, ""))
		w.checked("copy").wantTips(w.tips())
	}
}

func TestARestoreIsNoRepeatOnceWhatTheFirstGaveHasGone(t *testing.T) {
	for _, gone := range []string{"main", "topic", "a file's pack", "a file"} {
		ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 1)
		w.grow("topic", "main", 1)
		w.addFiles(5000)
		w.backup(store)
		for range 2 {
			must(w.job(store, "copy").Restore(ctx, ""))
		}
		id, db := w.catalog.State().LastRepo, w.Store.RefDB
		switch file := must(db.LFSFiles(ctx, id, "", 0))[0]; gone {
		case "a file":
			must(db.DeleteLFSFile(ctx, id, file.Pointer().OID, nil))
		case "main": // Its history is on a shared line.
			base := must(db.Read(ctx, id, full(gone))).Line.Bases[0]
			check(w.Packs.Delete(ctx, must(db.Line(ctx, id, base.Name)).Locations()...))
		case "a file's pack":
			check(w.Packs.Delete(ctx, file.Locations()...))
		default:
			check(w.Packs.Delete(ctx, must(db.Read(ctx, id, full(gone))).Locations()...))
		}
		if _, err := w.job(store, "copy").Restore(ctx, ""); err == nil || !strings.Contains(err.Error(), "no longer be whole") {
			t.Errorf("without %s, the repeat gave %v", gone, err)
		}
		if !w.catalog.State().RepoByID(id).Served() {
			t.Errorf("without %s, the repeat hid the repository", gone)
		}
	}
}

// A worker of release 065f5527 rebuilds refs under a restore.
func TestARestoreResumesThoughARefHasBeenGivenAShorterLine(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.grow("merged", "main", 2)
	w.Push(full("main"), w.tip("merged"), w.client.Pack(w.tip("merged"), w.tip("main")))
	w.backup(store)
	w.at(transfer.Finish.Name, 0, func() error { return errCut })
	if _, err := w.job(store, "copy").Restore(ctx, ""); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	hidden := w.catalog.State().LastHidden("copy", cluster.Restoring)
	read := func() *refdb.Record { return must(w.Store.RefDB.Read(ctx, hidden.ID, full("merged"))) }
	before := must(w.Store.RefDB.Share(ctx, hidden.ID, read().Line.Name))
	check(push.New(w.Store, push.Config{ScratchDir: t.TempDir()}).Rebuild(ctx, hidden, before))
	if now := read().Line.Len(); now >= before.Line.Len() {
		t.Fatalf("the line had %d positions, and has %d", before.Line.Len(), now)
	}
	must(w.job(store, "copy").Restore(ctx, ""))
	w.checked("copy").wantTips(w.tips())
}
