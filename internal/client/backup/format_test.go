package backup

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

var addSample = flag.String("add-sample", "", "write a backup by this program to a new folder of testdata")

// inventory describes all that a restore must bring back.
func (w *world) inventory() string {
	ctx, text := w.t.Context(), &strings.Builder{}
	fmt.Fprintln(text, w.Repo.Trunk, w.Repo.FormerTrunks, w.Repo.LandingKey.Salt, w.Repo.UnsignedLandings, w.Repo.RuleFor(full("release")).NoForce)
	if signers := w.Repo.LandingKey.Signers; !w.Repo.PredatesFormat4() {
		fmt.Fprintf(text, "first signed by %x\n", signers[0]) // Another cluster adds its own.
	}
	for r, err := range w.Store.RefDB.Records(ctx, refstore.Range{Repo: w.Repo.ID}) {
		fmt.Fprintln(text, must(r, err).Ref(), r.Tip, r.Peeled, r.Time.UnixMilli(), r.Pusher, r.Owners)
	}
	for r, err := range w.Store.RefDB.Landings(ctx, w.Repo.ID) {
		fmt.Fprintln(text, "landing", must(r, err).Key.Name, r.Landed)
	}
	for _, c := range w.catalog.Credentials() {
		fmt.Fprintln(text, c.Kind, c.ID, c.Name, c.Allows(w.Repo.ID, auth.Write))
	}
	fmt.Fprintln(text, "log", len(w.log("busy")), len(w.log("gone")))
	return text.String()
}

func writeSample(t *testing.T, dir string) {
	ctx, w := t.Context(), sample(t)
	check(w.catalog.UpdateRepo(ctx, "demo", func(repo *cluster.Repo) error {
		repo.Rules, repo.LogRetention = []cluster.Rule{{Refs: "refs/heads/release", NoForce: true}}, 200*365*24*time.Hour
		repo.FormerTrunks, repo.UnsignedLandings = []string{full("master")}, true
		return nil
	}))
	w.Repo = w.catalog.State().RepoNamed("demo")
	check(w.catalog.AddCredential(ctx, auth.NewToken("secret", "ci", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID}})))
	check(w.Store.RefDB.PutLanding(ctx, w.Repo.ID, w.tip("main"), []object.ID{w.tip("hotfix")}))
	r := w.Record(full("hotfix"))
	r.Pusher, r.Owners = "ci:bob", []refdb.Owner{{Credential: "ci", Person: "alice", Verified: true}, {Credential: "ci", Person: "bob"}}
	must(w.Refs.Swap(ctx, refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Put: r.Encode()}}}))
	job := w.job(folder(dir), "demo")
	job.Credentials = true
	must(job.Backup(ctx))
	check(os.WriteFile(filepath.Join(dir, "inventory.txt"), []byte(w.inventory()), 0o600))
}

// The backups in testdata stand for those that users keep. Never change one. Add another when a part or a format is added.
func TestTheBackupsOfEveryReleaseRestoreWhole(t *testing.T) {
	own := t.TempDir()
	if *addSample != "" {
		own = filepath.Join("testdata", *addSample)
	}
	writeSample(t, own)
	for _, dir := range append(must(filepath.Glob("testdata/format-*")), own) {
		w := newWorld(t)
		job := w.job(folder(dir), "copy")
		job.Credentials = true
		must(job.Restore(t.Context(), ""))
		if got, want := w.checked("copy").inventory(), must(os.ReadFile(filepath.Join(dir, "inventory.txt"))); got != string(want) {
			t.Errorf("%s gives\n%s\nand should give\n%s", dir, got, want)
		}
	}
}

func TestAReleaseThatHasNoRulesOnContentCannotReadABackupThatHasSome(t *testing.T) {
	for settings, wantsNewer := range map[string]bool{`{"name":"a"}`: false, `{"content_rules":[{"name":"a","secrets":true}]}`: true} {
		store, m := folder(t.TempDir()), manifest{}
		m.ID, m.Settings = "000001-a", json.RawMessage(settings)
		if err := m.write(t.Context(), store, "dir"); err != nil {
			t.Fatal(err)
		}
		var stored envelope
		text, err := get(t.Context(), store, manifestPath("dir", m.ID), 0, whole)
		if err != nil || json.Unmarshal(text, &stored) != nil || stored.Format > partialFormat != wantsNewer {
			t.Errorf("with %s, the format is %d (%v)", settings, stored.Format, err)
		}
	}
}
