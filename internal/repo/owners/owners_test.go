package owners_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

const topic = "refs/heads/topic"

// owner reads "credential:person", with a final ! if the person is verified.
func owner(text string) (o refdb.Owner) {
	text, o.Verified = strings.CutSuffix(text, "!")
	o.Credential, o.Person, _ = strings.Cut(text, ":")
	return o
}

// pushedBy returns a cluster in which each of some pushers has moved topic in turn. One named queue makes no owner.
func pushedBy(t *testing.T, pushers string) *pushtest.Cluster {
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	c.Repo.LogRetention = time.Hour
	var tips []object.ID
	for pusher := range strings.FieldsSeq(pushers) {
		tip := client.Commit(pushtest.Files{"f": pusher}, tips...)
		req := c.Request(topic, c.Record(topic).Tip, tip, client.Pack(tip, tips...))
		req.Pusher, req.User = owner(pusher).Credential, owner(pusher).Person
		if req.Pusher != "queue" {
			req.Owner = owner(pusher)
		}
		if err := c.Pusher.Push(t.Context(), req)[0].Err; err != nil {
			t.Fatal(err)
		}
		tips = []object.ID{tip}
	}
	return c
}

// forgetList stores topic's record as a program did that knew of no owners.
func forgetList(t *testing.T, c *pushtest.Cluster) {
	r := *c.Record(topic)
	r.Owners = nil
	if _, err := c.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Put: r.Encode()}}}); err != nil {
		t.Fatal(err)
	}
}

func wantOwners(t *testing.T, c *pushtest.Cluster, want string) {
	t.Helper()
	got := owners.Of(c.Record(topic))
	if !slices.EqualFunc(got, strings.Fields(want), func(o refdb.Owner, text string) bool { return o == owner(text) }) {
		t.Errorf("the owners are %v, and not %s", got, want)
	}
}

func TestARefIsOwnedByItsCreatorAndItsLastThreeOtherPushers(t *testing.T) {
	for _, test := range []struct {
		pushers, want string
		stored        bool
	}{
		{"t:a t:a", "t:a", false},
		{"t:a u:a", "t:a u:a", true},
		{"t:a t:b t:c t:d t:b t:e t:a", "t:a t:d t:b t:e", true},
		{"t:a" + strings.Repeat(" t:b", 40), "t:a t:b", true},
		{"t:a t:b t:c u:c v:c u:a", "t:a t:b v:c u:a", true},
		{"t:a queue:b t:a", "t:a", true},
		{"ci:repo:x!", "ci:repo:x!", true},
	} {
		c := pushedBy(t, test.pushers)
		wantOwners(t, c, test.want)
		if err := c.Pusher.Rebuild(t.Context(), c.Repo, c.Record(topic)); err != nil {
			t.Fatal(err)
		}
		wantOwners(t, c, test.want)
		if stored := c.Record(topic).Owners != nil; stored != test.stored {
			t.Errorf("after %s, a list is stored: %v", test.pushers, stored)
		}
	}
}

func TestARecordWithNoListIsOwnedByThePushersInItsLog(t *testing.T) {
	c := pushedBy(t, "t:a t:b t:c t:b")
	forgetList(t, c)
	wantOwners(t, c, "t:a t:c t:b")
	if got := owners.After(c.Record(topic), owner("t:b"), "t:b"); len(got) != 3 {
		t.Errorf("its next push stores %v, though the log will move on", got)
	}
}

func TestToWhomARefIsListed(t *testing.T) {
	for _, test := range []struct {
		pushers, caller  string
		old, listed, own bool
	}{
		{pushers: "t:a", caller: "t:a", listed: true, own: true},
		{pushers: "t:a u:a", caller: "renewed:a", listed: true},
		{pushers: "t:a", caller: "t:b"},
		{pushers: "t:", caller: "t:", listed: true, own: true},
		{pushers: "t:", caller: "u:"},
		{pushers: "t:", caller: "u:t"},
		{pushers: "ci:job!", caller: "ci:job!", listed: true, own: true},
		{pushers: "ci:job!", caller: "ci:job!", old: true, listed: true, own: true},
		{pushers: "ci:job!", caller: "t:job"},
		{pushers: "t:job", caller: "ci:job!"},
	} {
		c := pushedBy(t, test.pushers)
		if test.old {
			forgetList(t, c)
		}
		owned, err := owners.Shown(t.Context(), c.Store.RefDB, owners.Request{
			Repo: c.Repo.ID, Caller: owner(test.caller), Within: refstore.Intervals{refstore.Below(topic)},
		})
		tips := owned.Tips
		listed := slices.Equal(tips, []refdb.Tip{{Ref: topic, ID: c.Record(topic).Tip}})
		if own := owners.Has(c.Record(topic), owner(test.caller)); err != nil || listed != test.listed || own != test.own {
			t.Errorf("%+v: it is their own: %v, and they are listed %v, %v", test, own, tips, err)
		}
	}
}
