package operations

import (
	"regexp"
	"strings"
	"testing"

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
