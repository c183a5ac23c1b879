package checks

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestABranchKeepsOnlyItsLatestOutcomes(t *testing.T) {
	var expiry Expiry
	now := time.Now()
	due := func(branch, form string, count int) (expired int) {
		key := (&Queue{Branch: branch}).key(refstore.KindOutcome, form)
		for i := range count {
			if expiry.Due(&refdb.Record{Key: key, Time: now.Add(-time.Duration(i) * time.Second)}) {
				expired++
			}
		}
		return expired
	}
	got := [...]int{due("busy", byAge, maxOutcomes+7), due("busy", byCommit, maxOutcomes+7), due("other", byAge, maxOutcomes)}
	if got != [...]int{7, 7, 0} {
		t.Errorf("%v have expired", got)
	}
}

func TestTheDateOfARequestIsKeptForADay(t *testing.T) {
	key := (&Queue{Branch: "main"}).key(refstore.KindOutcome, byRequest+"00")
	for age, want := range map[time.Duration]bool{23 * time.Hour: false, 25 * time.Hour: true} {
		if due := new(Expiry).Due(&refdb.Record{Key: key, Time: time.Now().Add(-age)}); due != want {
			t.Errorf("after %v, it has expired: %t", age, due)
		}
	}
}

func TestTheNoteOfAPurgeNeverExpires(t *testing.T) {
	key := refstore.Key{Kind: refstore.KindOutcome, Name: "refs/heads/leak\x00p"}
	if new(Expiry).Due(&refdb.Record{Key: key, Time: time.Now().Add(-2 * Lifetime)}) {
		t.Error("it has expired")
	}
}
