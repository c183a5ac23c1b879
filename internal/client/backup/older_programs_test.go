package backup

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/transfer"
)

func TestOnlyAProgramThatKnowsSHA256IsToldOfSuchARepository(t *testing.T) {
	w, wide := newWorld(t), cluster.NewRepo("wide")
	wide.ObjectFormat = object.SHA256
	must(w.catalog.CreateRepo(t.Context(), wide))
	type subjectOfRelease4 struct{ Name string }
	asRelease4 := transfer.Step[subjectOfRelease4, transfer.Description]{Name: transfer.Describe.Name}
	job := w.job(nil, "")
	must(callOnce(t.Context(), job, asRelease4, subjectOfRelease4{"demo"}))
	must(callOnce(t.Context(), job, transfer.Describe, transfer.Subject{Name: "wide"}))
	if _, err := callOnce(t.Context(), job, asRelease4, subjectOfRelease4{"wide"}); !transfer.IsRefusal(err) {
		t.Errorf("the program of 0.4 got %v", err)
	}
}

func TestABackupWhoseIDsCannotBeWidenedIsNeitherVerifiedNorRestored(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	path := manifestPath(backupsDir, w.backupWithout(store))
	m := must(readManifest(ctx, store, path))
	settings := decodeSettings(m.Settings)
	settings.ObjectFormat = object.SHA256
	m.Settings = must(json.Marshal(settings))
	body := must(json.Marshal(m))
	check(store.Put(ctx, path, must(json.Marshal(envelope{wholeFormat, digest(body), body}))))

	if verified := must(w.job(store, "").Verify(ctx, "")); len(verified[0].Problems) == 0 {
		t.Error("it was verified")
	}
	if _, err := w.job(store, "copy").Restore(ctx, ""); err == nil || !strings.Contains(err.Error(), "SHA-256") {
		t.Errorf("its restore gave %v", err)
	}
	w.backupWithout(store)
	must(Prune(ctx, store, 1))
}

// The program of 0.4 made this backup of a repository on nodes of 0.5. It has tags of a commit, a tag, a tree and a blob.
func TestABackupWhoseIDsWereCutShortRestoresWhole(t *testing.T) {
	const saved = "testdata/sha256-by-0.4"
	ctx, w, dir := t.Context(), newWorld(t), t.TempDir()
	check(os.CopyFS(dir, os.DirFS(saved)))
	if verified := must(w.job(folder(dir), "").Verify(ctx, "")); len(verified[0].Problems) > 0 {
		t.Fatal(verified[0].Problems)
	}
	must(w.job(folder(dir), "copy").Restore(ctx, ""))
	restored := w.checked("copy")
	for listed := range strings.Lines(string(must(os.ReadFile(saved + "/refs.txt")))) {
		want, name, _ := strings.Cut(strings.TrimSpace(listed), "\t")
		ref, isPeeled := strings.CutSuffix(name, "^{}")
		got := restored.Record(ref).Tip
		if isPeeled {
			got = restored.Record(ref).Peeled
		}
		if got.String() != want {
			t.Errorf("%s is %s, and was %s", name, got, want)
		}
	}
	must(w.job(folder(dir), "copy").Backup(ctx))
	if done := must(Prune(ctx, folder(dir), 1)); len(done.Removed) != 1 {
		t.Errorf("the prune gave %+v", done)
	}
}
