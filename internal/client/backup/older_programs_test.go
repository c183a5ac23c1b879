package backup

import (
	"encoding/json"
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

func TestABackupWhoseIDsWereCutShortIsNeitherVerifiedNorRestored(t *testing.T) {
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
