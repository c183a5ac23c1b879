package checks

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
)

// Run is what CI has been asked of a change's candidate. A test times out only once it has been asked for, for the whole of its time.
type Run struct {
	// Tests has a checksum of each test that the rule required, with its reporters.
	Tests []uint32 `json:"tests"`
	// Since is when the tests were last asked for.
	Since time.Time `json:"since"`
}

// NewRun returns the run of a candidate that is made now.
func NewRun(repo *cluster.Repo, branch string) *Run {
	run := &Run{Since: clock.Now().UTC()}
	for _, test := range repo.RuleFor(branch).Tests() {
		run.Tests = append(run.Tests, crc32.ChecksumIEEE(fmt.Append(nil, cluster.CheckKey(test.Name), test.Reporters)))
	}
	return run
}

// UpdateRun brings a change's Run up to date with the rule, and with the Answer for its tests. If the candidate lacks a test
// that it was not made for, it is given up, so that CI hears of a new one. UpdateRun reports whether there is anything to save.
func (c *Change) UpdateRun(repo *cluster.Repo, tests Answer) (changed bool) {
	was, now := c.Run, NewRun(repo, c.Branch)
	c.Run = now
	if was == nil { // Release 0.3 kept none.
		return true
	}
	now.Since = was.Since
	for i, status := range tests {
		switch {
		case status.State != Pending:
		case !slices.Contains(was.Tests, now.Tests[i]):
			c.Candidate = nil
		case status.reopened.After(now.Since):
			now.Since = status.reopened
		}
	}
	return !now.Since.Equal(was.Since) || !slices.Equal(now.Tests, was.Tests)
}
