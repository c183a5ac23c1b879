package catalog

import "testing"

func TestACopyIsLaterOnlyThanThoseThatItsHistoryPassedThrough(t *testing.T) {
	after := func(h head, branch uint64, changes int64) head {
		h.branches, h.Revision = h.movedTo(branch), h.Revision+changes
		return h
	}
	common := after(head{}, 0, 10)
	missing, resumed := after(common, 0, 5), after(common, 131, 20)
	recovered := resumed
	recovered.Leaps, recovered.Revision = "leap", revisionLeap
	often := resumed
	for branch := range uint64(100) {
		often = after(often, 200+branch, 1)
	}
	for name, c := range map[string]struct {
		later, earlier head
		want           bool
	}{
		"a resume follows what it had":            {resumed, common, true},
		"but not what it lost":                    {resumed, missing, false},
		"nor does the missing side follow it":     {after(missing, 0, 50), resumed, false},
		"nor does another resume":                 {after(common, 133, 50), resumed, false},
		"a second resume follows the first":       {after(resumed, 259, 1), resumed, true},
		"and lacks what the first lost":           {after(resumed, 259, 1), missing, false},
		"many resumes follow what they had":       {often, common, true},
		"a recovery follows both sides":           {recovered, missing, true},
		"a head that is raised follows the other": {missing.passing(resumed), resumed, true},
	} {
		if got := c.later.isLaterThan(c.earlier); got != c.want {
			t.Errorf("%s: isLaterThan is %v", name, got)
		}
	}
}
