package rules

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestAViolationKeepsNoSecretThatIsInAName(t *testing.T) {
	var log Log
	token := fmt.Sprintf("ghp_%x", sha256.Sum224(nil))
	log.Add(&cluster.Repo{ID: 1}, Violation{Ref: "refs/heads/" + token, User: token, Message: "the service refuses " + token})
	if kept := fmt.Sprint(log.Latest(1)); strings.Contains(kept, token) || !strings.Contains(kept, "refs/heads/***") {
		t.Errorf("it kept %s", kept)
	}
}
