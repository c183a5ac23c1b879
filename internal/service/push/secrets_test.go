package push_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	. "coppice.dev/coppice/internal/service/push/pushtest"
)

func TestASecretIsNotNewInAFileThatWasRenamedAndEdited(t *testing.T) {
	c, git, first := start(t)
	old := git.Commit(Files{"keys": fakeToken(1)}, first)
	c.Push(Trunk, old, git.Pack(old, first))
	c.Repo.ContentRules = []cluster.ContentRule{noSecrets}

	renamed := git.Commit(Files{"keys": "", "tokens": "# moved\n" + fakeToken(1)}, old)
	c.Push(topic, renamed, git.Pack(renamed, old))
	added := git.Commit(Files{"tokens": "", "keys": fakeToken(1) + "\n" + fakeToken(2)}, renamed)
	wantRule(t, c.Try(topic, added, git.Pack(added, renamed)), noSecrets)
}
