package etcdgroup

import (
	"slices"
	"testing"
)

// Each case changes the reports of a, b and c as a power cut leaves them, and asks what a may do.
func TestTheRuleOfTheRejoin(t *testing.T) {
	type change func(Reports)
	edit := func(do func(*Report)) func(...string) change {
		return func(addrs ...string) change {
			return func(s Reports) {
				for _, addr := range addrs {
					report := s[addr]
					do(&report)
					s[addr] = report
				}
			}
		}
	}
	recovered := func(addr string, history ...uint64) change {
		return edit(func(r *Report) {
			r.Lineage, r.Members = history, Members{{ID: r.MemberID, Addr: addr}}
			r.RecoveryEpoch, r.Term = r.Lineage.epoch(), slices.Max(history)
		})(addr)
	}
	const early, late = 1<<electionBits | 1, 2<<electionBits | 1
	var (
		absent     = func(addr string) change { return func(s Reports) { delete(s, addr) } }
		inspecting = edit(func(r *Report) { *r = Report{Phase: Inspecting} })
		hindered   = edit(func(r *Report) { *r = Report{Phase: Hindered} })
		empty      = edit(func(r *Report) { r.Progress = Progress{} })
		damaged    = edit(func(r *Report) { r.Progress, r.Damaged, r.DamagedIn = Progress{}, true, r.Lineage })
		cleared    = edit(func(r *Report) { r.Progress, r.Rebuilding = Progress{Membership: r.Membership}, true })
		halfCopied = edit(func(r *Report) { r.Rebuilding = true })
		leads      = edit(func(r *Report) { r.Phase, r.Leads = Serving, true })
		runs       = edit(func(r *Report) { r.Phase, r.HasServed = Serving, true })
		hasServed  = edit(func(r *Report) { r.HasServed = true })
		trusts     = edit(func(r *Report) { r.Plan.TrustDisks = true })
		laterPlan  = edit(func(r *Report) { r.Plan.Revision++ })
		founding   = edit(func(r *Report) { r.Plan.MayFound, r.Founded = true, false })
		longer     = edit(func(r *Report) { r.Last.Index++ })
		gapped     = edit(func(r *Report) {
			previous := r.Last
			r.Last.Index++
			r.Gaps = append(r.Gaps, gap{r.Last, previous})
		})
		hasCut = edit(func(r *Report) { r.Rebuilding, r.CutFrom = true, entryID{r.Last.Term, r.Last.Index + 1} })
		all    = []string{"a", "b", "c"}
	)
	for name, c := range map[string]struct {
		changes []change
		want    Step
		// resumed is the step once an operator has excused the missing members, if that makes the group resumable.
		resumed Step
	}{
		"all are intact":                          {nil, Start, ""},
		"one is absent":                           {[]change{absent("c")}, Wait, Start},
		"one is reading its disk":                 {[]change{inspecting("c")}, Wait, ""},
		"one cannot read its disk":                {[]change{hindered("c")}, Wait, Start},
		"one is empty":                            {[]change{empty("c")}, Wait, Start},
		"one is damaged":                          {[]change{damaged("c")}, Start, ""},
		"one was recovered, and is damaged":       {[]change{recovered("c", early), damaged("c")}, Wait, Start},
		"it is itself empty":                      {[]change{empty("a")}, Wait, Wait},
		"a leader had cleared one":                {[]change{cleared("c")}, Start, ""},
		"one is empty, and one has run all along": {[]change{empty("c"), runs("b")}, Wait, Start},
		"one is empty, and no other node stopped": {[]change{empty("c"), runs("b"), hasServed("a")}, Start, ""},
		"one is empty, and one absent":            {[]change{empty("b"), absent("c")}, Wait, ""},
		"two are empty":                           {[]change{empty("b", "c")}, Wait, ""},
		"all are empty":                           {[]change{empty(all...)}, Wait, ""},

		"there is a leader":          {[]change{leads("b"), empty("a"), absent("c")}, AskLeader, ""},
		"all are new":                {[]change{empty(all...), founding(all...)}, Found, ""},
		"a founder is absent":        {[]change{empty(all...), founding(all...), absent("c")}, Wait, ""},
		"a founder had yet to begin": {[]change{empty("c"), founding(all...)}, Start, ""},

		"on trust, one is absent":          {[]change{trusts(all...), absent("c")}, StartOnTrust, StartOnTrust},
		"on trust, one is empty":           {[]change{trusts(all...), empty("c")}, StartOnTrust, ""},
		"on trust, two are missing":        {[]change{trusts(all...), empty("b"), absent("c")}, Wait, ""},
		"on trust, it has half a copy":     {[]change{trusts(all...), halfCopied("a"), absent("c")}, Wait, Start},
		"only an old disk speaks of trust": {[]change{trusts("a"), laterPlan("b"), absent("c")}, Wait, Start},

		"it alone has an entry, with a gap": {[]change{gapped("a")}, Cut, ""},
		"another alone has one":             {[]change{gapped("b")}, Wait, ""},
		"another has its gap's entry whole": {[]change{gapped("a", "c"), longer("b")}, Cut, ""},
		"a majority have the gap":           {[]change{gapped("a", "b")}, Start, ""},
		"it has a further gap of its own":   {[]change{gapped("a", "a", "b")}, Cut, ""},
		"the other with its gap has cut":    {[]change{gapped("a"), hasCut("b")}, Start, ""},
		"it has a gap, and one is damaged":  {[]change{gapped("a"), damaged("b")}, Start, ""},
		"it has a gap, and one is absent":   {[]change{gapped("a"), absent("c")}, Wait, ""},
		"two have a gap, and one is absent": {[]change{gapped("a", "b"), absent("c")}, Wait, Start},
		"on trust, it has a gap":            {[]change{trusts(all...), gapped("a")}, Cut, ""},

		"it was recovered":                         {[]change{recovered("a", early)}, Start, ""},
		"it was recovered, and the rest are new":   {[]change{recovered("a", early), empty("b", "c")}, Start, ""},
		"it was recovered, and one is absent":      {[]change{recovered("a", early), absent("c")}, Wait, Start},
		"another was recovered":                    {[]change{recovered("b", early)}, Wait, ""},
		"its recovery left the leader behind":      {[]change{recovered("a", early), leads("b")}, AskLeader, ""},
		"another's left the leader behind":         {[]change{recovered("c", early), leads("b")}, Wait, ""},
		"its recovery followed another's":          {[]change{recovered("a", early, late), recovered("b", early)}, Start, ""},
		"its rival has the earlier epoch":          {[]change{recovered("a", late), recovered("b", early)}, Wait, ""},
		"its rival is between leaders":             {[]change{recovered("a", late), recovered("b", early), runs("b")}, Wait, ""},
		"its rival has the later epoch, and leads": {[]change{recovered("a", early), recovered("b", late), leads("b")}, Wait, ""},
	} {
		t.Run(name, func(t *testing.T) {
			reports := afterAPowerCut(all)
			for _, change := range c.changes {
				change(reports)
			}
			if got := reports.Decide("a", nil); got.Step != c.want || (got.Why != nil) != (c.want == Wait) {
				t.Errorf("the verdict is %+v, and not to %s", got, c.want)
			}
			var resumed Step
			if reports.Resumable() {
				resumed = reports.Decide("a", reports.Missing()).Step
			}
			if resumed != c.resumed {
				t.Errorf("on an operator's word it would %q, and not %q", resumed, c.resumed)
			}
		})
	}
}

func afterAPowerCut(addrs []string) Reports {
	intact := Report{Phase: Waiting, Founded: true, Progress: Progress{Term: 2, Last: entryID{2, 9}, Membership: Membership{Applied: 9}}}
	for i, addr := range addrs {
		intact.Members = append(intact.Members, MemberInfo{ID: uint64(i + 1), Addr: addr})
		intact.Plan.Peers = append(intact.Plan.Peers, Peer{Addr: addr})
	}
	reports := Reports{}
	for _, member := range intact.Members {
		intact.MemberID = member.ID
		reports[member.Addr] = intact
	}
	return reports
}
