package knownbug

import (
	"errors"
	"regexp"
	"testing"
)

func TestOnlyTheBugsOwnFailureIsExpected(t *testing.T) {
	const script = "    > known-bug lost 'is gone'\n    > git fetch\n    [stderr]\n"
	failed := errors.New("exit status 1")
	for name, run := range map[string]struct {
		out      string
		failure  error
		expected bool
	}{
		"the bug":                    {"x_test.go:9: the ref is gone", failed, true},
		"a pass":                     {"PASS", nil, false},
		"another failure":            {"x_test.go:9: no port is free", failed, false},
		"the bug and a crash":        {"x_test.go:9: the ref is gone\npanic: oops", failed, false},
		"the bug, in a script":       {script + "    the ref is gone\n\n    FAIL: x.txtar:2: failure", failed, true},
		"another command of scripts": {script + "    refused\n    FAIL: x.txtar:2: failure", failed, false},
	} {
		if err := judge(run.out, run.failure, regexp.MustCompile("is gone")); (err == nil) != run.expected {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAMarkedTestIsRunAgain(t *testing.T) {
	t.Run("with (any) name", func(t *testing.T) {
		Expect(t, "example", "the sum is wrong")
		t.Error("the sum is wrong")
	})
}
