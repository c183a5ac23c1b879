package operations

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func TestTheAuditLogSaysWhoChangedWhat(t *testing.T) {
	t.Parallel()
	c := devcluster.Start(t)
	run := func(command string) string {
		out, err := c.Coppice(strings.Fields(command)...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	c.Token = run("token create --admin --name carol")
	for _, command := range []string{
		"repo create app",
		"token create --repo app --write --name bot",
		"token revoke bot",
		"trust add https://issuer.example --audience ci --claim sub=x --repo app --read --name builds",
		"policy set app main --allow-force",
		"quota set bot-* --refs-per-day 5",
		"settings set grace 2h",
	} {
		run(command)
	}
	log := c.Logs()
	for _, want := range []string{
		`action=create kind=node name=n2 by="\(the cluster\)"`,
		`action=create kind=token name=carol by=admin `,
		`action=create kind=repository name=app by=carol `,
		`action=create kind=token name=bot by=carol credential=\w{16} from=127.0.0.1:\d+ request=\w+ outcome=done`,
		`action=delete kind=token name=bot by=carol `,
		`action=create kind=trust name=builds by=carol `,
		`action=change kind=repository name=app by=carol .* before=.*no_force.* after=`,
		`action=change kind=settings name=cluster by=carol .* after=.*refs_per_day`,
		`action=change kind=settings name=cluster by=carol .* after=.*7200000000000`,
	} {
		if !regexp.MustCompile(`msg=audit .*` + want).MatchString(log) {
			t.Errorf("no line matches %s", want)
		}
	}
	if strings.Contains(log, c.Token) {
		t.Error("a token was logged")
	}
}

func TestNoTokenIsStoredAndNoUserNameIsLogged(t *testing.T) {
	t.Parallel()
	const credential, user = "name-of-the-credential", "name-of-the-user"
	s := &site{Cluster: devcluster.Start(t, "--nodes=1", "--drain=0s"), t: t}
	admin := s.Token
	s.Token = s.coppice("token", "create", "--repo", devcluster.Repo, "--write", "--name", credential)
	url, author := s.GitURL(0, user, devcluster.Repo), gittest.New(t)
	author.Write("file", []byte("text"))
	author.Commit()
	author.Run("push", url, "HEAD:refs/heads/main")
	author.Run("clone", url, t.TempDir())
	if author.Command("push", url, ":refs/heads/main").Run() == nil {
		t.Fatal("trunk was deleted")
	}
	s.must(s.Stop())

	if log := s.Logs(); strings.Contains(log, user) || strings.Contains(log, s.Token) || !strings.Contains(log, credential) {
		t.Errorf("the log should name the credential, and neither its token nor its user:\n%s", log)
	}
	var named bool
	s.must(filepath.WalkDir(s.Nodes[0].Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		named = named || bytes.Contains(data, []byte(credential))
		if bytes.Contains(data, []byte(s.Token)) || bytes.Contains(data, []byte(admin)) {
			t.Errorf("%s holds a token", path)
		}
		return err
	}))
	if !named {
		t.Error("no file holds the credential's name, so a token would not have been found either")
	}
}
