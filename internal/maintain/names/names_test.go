package names_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/names"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestOfRefsThatClashAfterARecoveryOneIsRenamedAndNoneIsLost(t *testing.T) {
	const heads = "refs/heads/"
	long := "x/" + strings.Repeat("é", 120) + "/" + strings.Repeat("é", 120)
	wide := strings.Repeat("w", 194)
	for name, test := range map[string]struct {
		// Each of back was made and deleted in turn, and then the others were made. A recovery undoes the deletions.
		back, others, protected, want []string
		// taken are refs that someone has made in the way of the new name of the first of back, with its tip in place of TIP.
		taken []string
	}{
		"a ref comes back":       {back: []string{"x"}, others: []string{"x-1", "x/y", "x/z"}, want: []string{"x-1", "x/y", "x/z"}},
		"a directory comes back": {back: []string{"x/y", long}, others: []string{"x"}, want: []string{"x"}},
		"three deep":             {back: []string{"x/y", "x"}, others: []string{"x/y/z"}, want: []string{"x/y/z"}},
		"trunk comes back":       {back: []string{"main"}, others: []string{"main/y"}, want: []string{"main"}},
		"one is protected":       {back: []string{"x"}, others: []string{"x/y"}, protected: []string{"x"}, want: []string{"x"}},
		"both are protected":     {back: []string{"x"}, others: []string{"x/y"}, protected: []string{"x", "x/y"}, want: []string{"x", "x/y"}},
		"its new name is taken":  {back: []string{"x"}, others: []string{"x/y"}, taken: []string{"heads-x-TIP"}, want: []string{"x/y"}},
		"that is a directory":    {back: []string{"x"}, others: []string{"x/y"}, taken: []string{"heads-x-TIP/z"}, want: []string{"x/y"}},
		"a long name is taken":   {back: []string{wide}, others: []string{wide + "/y"}, taken: []string{"heads-" + wide + "-TIP"}, want: []string{wide + "/y"}},
		"none clash":             {back: []string{"x"}, others: []string{"xy/z"}, want: []string{"x", "xy/z"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, git := pushtest.NewCluster(t), pushtest.NewClient()
				lost := map[object.ID]string{}
				var undone []refstore.Entry
				for _, branch := range slices.Concat(test.back, test.others) {
					time.Sleep(time.Second)
					tip := git.Commit(pushtest.Files{"a": branch})
					r := c.Push(heads+branch, tip, git.Pack(tip))
					lost[tip] = branch
					if slices.Contains(test.back, branch) {
						c.Push(heads+branch, object.ID{}, nil)
						undone = append(undone, refstore.Entry{Key: r.Key, Value: r.Encode()})
						for pin := range c.Store.RefDB.Pins(t.Context(), c.Repo.ID, r.Ref()) {
							undone = append(undone, refstore.Entry{Key: pin.Key})
						}
					}
				}
				c.Recover(undone...)
				for _, ref := range test.taken {
					tip := git.Commit(pushtest.Files{"a": ref})
					c.Push(names.RecoveredPrefix+strings.Replace(ref, "TIP", c.Record(heads+test.back[0]).Tip.String(), 1), tip, git.Pack(tip))
					lost[tip] = ref
				}
				for _, branch := range test.protected {
					c.Repo.Rules = append(c.Repo.Rules, cluster.Rule{Refs: cluster.Pattern(heads + branch), NoDelete: true})
				}
				if left, err := repair(t, c, c); err != nil || (len(left) == 1) != (len(test.protected) == 2) {
					t.Fatalf("it left %v to the operator, and ended in %v", left, err)
				}
				var got []string
				for tip, err := range c.Store.RefDB.List(t.Context(), refstore.Range{Repo: c.Repo.ID, Prefix: "refs/"}) {
					if err != nil {
						t.Fatal(err)
					}
					c.Check(git, tip.Ref)
					delete(lost, tip.ID)
					if !strings.HasPrefix(tip.Ref, names.RecoveredPrefix) {
						got = append(got, strings.TrimPrefix(tip.Ref, heads))
					}
				}
				if !slices.Equal(got, test.want) || len(lost) > 0 {
					t.Errorf("the branches are %q, and no ref has the tips of %q", got, slices.Sorted(maps.Values(lost)))
				}
			})
		})
	}
}

func TestARefIsNotRenamedOnceItHasMovedOrBeenProtectedOrNoLongerClashes(t *testing.T) {
	const x, y = "refs/heads/x", "refs/heads/x/y"
	for name, meanwhile := range map[string]func(c *pushtest.Cluster, later object.ID, pack []byte){
		"it moves":             func(c *pushtest.Cluster, later object.ID, pack []byte) { c.Push(x, later, pack) },
		"the other is deleted": func(c *pushtest.Cluster, _ object.ID, _ []byte) { c.Push(y, object.ID{}, nil) },
		"it is protected": func(c *pushtest.Cluster, _ object.ID, _ []byte) {
			changed := *c.Repo
			changed.Rules, c.Repo = []cluster.Rule{{Refs: x, NoDelete: true}}, &changed
		},
		"it becomes trunk": func(c *pushtest.Cluster, _ object.ID, _ []byte) {
			changed := *c.Repo
			changed.Trunk, c.Repo = x, &changed
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, git := pushtest.NewCluster(t), pushtest.NewClient()
				tip := git.Commit(pushtest.Files{"a": "x"})
				bringBack(t, c, x, tip, git.Pack(tip))

				later := git.Commit(pushtest.Files{"a": "later"}, tip)
				interfere := sync.OnceFunc(func() {
					time.Sleep(time.Second)
					meanwhile(c, later, git.Pack(later))
				})
				controller := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
					interfere()
					return c.Refs.Swap(ctx, txn)
				}}, c.Packs)
				_, _ = repair(t, c, controller) // It may ask to be called again.
				if _, err := repair(t, c, controller); err != nil {
					t.Errorf("a second try ended in %v", err)
				}
				if !c.Record(x).Exists() {
					t.Fatal("it has been renamed")
				}
				c.Check(git, x)
			})
		})
	}
}

// oneUnavailable is a store in which one pack cannot be read for now.
type oneUnavailable struct {
	packstore.Store
	pack packstore.Name
}

func (s oneUnavailable) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Name == s.pack {
		return nil, packstore.ErrUnavailable
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestARefThatCannotBeRenamedYetHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const first, second = "refs/heads/a", "refs/heads/b"
		c, git := pushtest.NewCluster(t), pushtest.NewClient()
		var undone []refstore.Entry
		for _, ref := range []string{first, second} {
			tip := git.Commit(pushtest.Files{"a": ref})
			back := c.Push(ref, tip, git.Pack(tip))
			c.Push(ref, object.ID{}, nil)
			undone = append(undone, refstore.Entry{Key: back.Key, Value: back.Encode()})
			for pin := range c.Store.RefDB.Pins(t.Context(), c.Repo.ID, ref) {
				undone = append(undone, refstore.Entry{Key: pin.Key})
			}
			time.Sleep(time.Second)
			tip = git.Commit(pushtest.Files{"b": ref})
			c.Push(ref+"/below", tip, git.Pack(tip))
		}
		c.Recover(undone...)

		hindered := c.Gateway(c.Refs, oneUnavailable{c.Packs, c.Record(first).Line.Packs[0].Name})
		if _, err := repair(t, c, hindered); err == nil || !c.Record(first).Exists() || c.Record(second).Exists() {
			t.Errorf("it ended in %v, and whether the second is left is %v", err, c.Record(second).Exists())
		}
		if _, err := repair(t, c, c); err != nil || c.Record(first).Exists() {
			t.Errorf("with the pack back, it ended in %v", err)
		}
	})
}

func TestARenamingThatIsTriedAgainMakesOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const x = "refs/heads/x"
		c, git := pushtest.NewCluster(t), pushtest.NewClient()
		tip := git.Commit(pushtest.Files{"a": "x"})
		bringBack(t, c, x, tip, git.Pack(tip))
		taken := []string{"heads-x-0", "heads-x-" + tip.String()}
		for _, name := range taken {
			c.Push(names.RecoveredPrefix+name, tip, git.Pack(tip))
		}

		key := c.Record(x).Key
		hindered := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
			if slices.ContainsFunc(txn.Steps, func(step refstore.Step) bool { return step.Key == key }) {
				return 0, refstore.ErrUnavailable
			}
			return c.Refs.Swap(ctx, txn)
		}}, c.Packs)
		for range 3 {
			if _, err := repair(t, c, hindered); err == nil {
				t.Fatal("it does not ask to be called again")
			}
		}
		if _, err := repair(t, c, c); err != nil || c.Record(x).Exists() {
			t.Fatalf("with the shard back, it ended in %v", err)
		}
		copies := -len(taken)
		for ref, err := range c.Store.RefDB.List(t.Context(), refstore.Range{Repo: c.Repo.ID, Prefix: names.RecoveredPrefix}) {
			if err != nil {
				t.Fatal(err)
			}
			c.Check(git, ref.Ref)
			copies++
		}
		if copies != 1 {
			t.Errorf("it made %d copies", copies)
		}
	})
}

// bringBack makes a ref and deletes it, makes one below it, and has a recovery undo the deletion.
func bringBack(t *testing.T, c *pushtest.Cluster, ref string, tip object.ID, pack []byte) {
	back := c.Push(ref, tip, pack)
	c.Push(ref, object.ID{}, nil)
	time.Sleep(time.Second)
	c.Push(ref+"/y", tip, pack)
	undone := []refstore.Entry{{Key: back.Key, Value: back.Encode()}}
	for pin := range c.Store.RefDB.Pins(t.Context(), c.Repo.ID, ref) {
		undone = append(undone, refstore.Entry{Key: pin.Key})
	}
	c.Recover(undone...)
}

// repair repairs a cluster's repository, through one of its gateways.
func repair(t *testing.T, c, through *pushtest.Cluster) ([]cluster.Clash, error) {
	return names.Repairer{Store: through.Store, Pusher: through.Pusher, Catalog: c}.Repair(t.Context(), c.Repo)
}

// swapsThrough is a store that hands the swaps of refs to a function.
type swapsThrough struct {
	refstore.Store
	swap func(context.Context, refstore.Txn) (refstore.Version, error)
}

func (s swapsThrough) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if txn.Steps[0].Key.Kind != refstore.KindRef {
		return s.Store.Swap(ctx, txn)
	}
	return s.swap(ctx, txn)
}
