package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

func stop(nodes ...*testNode) { each(nodes, func(n *testNode) { n.stop() }) }

// add has one more node join the cluster.
func (n *testNode) add(name string) *testNode {
	listener := grouptest.Listen(n.t)
	added := &testNode{t: n.t, name: name, addr: listener.Addr().String(), dir: n.t.TempDir(), peers: n.peers}
	added.serve(listener)
	n.t.Cleanup(func() { added.stop() })
	added.join()
	return added
}

// awaitStuck waits until this node finds the catalog group stuck, with so many members that have its data.
func (n *testNode) awaitStuck(withData int) {
	grouptest.Await(n.t, "the catalog group to be stuck", func() bool {
		group := n.Status(n.t.Context()).Groups[0]
		return group.Health == Stuck && len(slices.DeleteFunc(group.Members, func(m MemberStatus) bool { return !m.HasData })) == withData
	})
}

// awaitVoters waits until the catalog group's voters are these nodes.
func awaitVoters(nodes ...*testNode) {
	n := nodes[0]
	grouptest.Await(n.t, "the catalog group's voters to change", func() bool {
		reports := etcdgroup.Poll(n.t.Context(), n.cfg.Client, etcdgroup.Catalog, []string{n.addr})
		voters := reports.Members().Voters()
		return len(voters) == len(nodes) && !slices.ContainsFunc(nodes, func(n *testNode) bool {
			return !slices.ContainsFunc(voters, func(m etcdgroup.MemberInfo) bool { return m.Addr == n.addr }) ||
				len(reports[n.addr].Members.Voters()) != len(nodes)
		})
	})
}

// No node is left that knows what the survivor missed, and the operator's command ends as soon as the group runs.
func TestARecoveredCatalogGroupDoesNotReuseEpochsOrIDs(t *testing.T) {
	nodes := startCluster(t, 3)
	survivor := nodes[0]
	survivor.stop()
	lost := must(nodes[1].CreateRepo(t.Context(), cluster.NewRepo("lost")))
	var epoch cluster.Epoch
	for range 1200 { // ten hours' worth
		epoch = must(nodes[1].AdvanceEpoch(t.Context()))
	}
	revision := nodes[1].State().Revision
	stop(nodes[1:]...)
	survivor.start()
	survivor.awaitStuck(1)

	go etcdgroup.Recover(t.Context(), survivor.cfg.Client, etcdgroup.Catalog, survivor.peers, "")
	grouptest.Await(t, "a repository to be made", func() bool {
		_, _ = survivor.CreateRepo(t.Context(), cluster.NewRepo("next"))
		return survivor.State().Repos.Get("next") != nil
	})
	state := survivor.State()
	if state.Repos.Get("lost") != nil || state.Repos.Get("next").ID <= lost.ID || state.Epoch <= epoch || state.Revision <= revision {
		t.Errorf("after repository %d, epoch %d and revision %d came %+v, %d and %d",
			lost.ID, epoch, revision, state.Repos.Get("next"), state.Epoch, state.Revision)
	}
}

// repoWithRules takes about 200 bytes for each.
func repoWithRules(name string, rules int) cluster.Repo {
	repo := cluster.NewRepo(name)
	for i := range rules {
		repo.Rules = append(repo.Rules, cluster.Rule{Refs: cluster.Pattern(fmt.Sprint("refs/heads/", strings.Repeat("x", 180), i))})
	}
	return repo
}

func TestAMemberThatMissedTheFoundingRecoversTheCatalogFromItsNodesCopy(t *testing.T) {
	recoverFromTheNodesCopy(t, 1)
}

func recoverFromTheNodesCopy(t *testing.T, rulesEach int) {
	nodes := startUnfounded(t, 3)
	survivor, unfounded := nodes[0], t.TempDir()
	grouptest.Await(t, "its member to serve", func() bool {
		reports := etcdgroup.Poll(t.Context(), survivor.cfg.Client, etcdgroup.Catalog, survivor.peers)
		return reports[survivor.addr].Phase == etcdgroup.Serving
	})
	survivor.stop()
	must(0, os.CopyFS(unfounded, os.DirFS(survivor.dir)))
	survivor.start()
	each(nodes, (*testNode).join)
	const kept = 4
	for i := range kept {
		must(survivor.CreateRepo(t.Context(), repoWithRules(fmt.Sprint("kept-", i), rulesEach)))
	}
	stop(nodes...)
	for _, path := range must(filepath.Glob(survivor.cfg.CachePath + "*")) {
		must(0, os.Rename(path, filepath.Join(unfounded, filepath.Base(path))))
	}
	survivor.dir = unfounded
	survivor.start()
	survivor.awaitStuck(1)
	if _, err := survivor.Recover(t.Context(), "catalog", ""); err != nil {
		t.Fatal(err)
	}
	must(survivor.CreateRepo(t.Context(), cluster.NewRepo("next")))
	if repos := survivor.State().Repos.Len(); repos != kept+1 {
		t.Errorf("it has %d repositories", repos)
	}
}

func TestTheCatalogIsRecoveredFromTheLatestCopyOnAnyNode(t *testing.T) {
	recoverFromANewcomer(t, 1)
}

// The survivor has missed some repositories, and has never heard of the node that has them.
func recoverFromANewcomer(t *testing.T, rulesEach int) {
	nodes := startCluster(t, 3)
	survivor := nodes[0]
	must(0, survivor.PutCredential(t.Context(), token("revoked")))
	survivor.stop()
	newcomer := nodes[1].add("newcomer")
	const repos = 12
	for i := range repos {
		must(newcomer.CreateRepo(t.Context(), repoWithRules(fmt.Sprint("missed-", i), rulesEach)))
	}
	must(0, newcomer.DeleteCredential(t.Context(), "revoked"))
	epoch := must(newcomer.AdvanceEpoch(t.Context()))
	stop(nodes[1:]...)
	survivor.start()
	survivor.awaitStuck(1)
	grouptest.Await(t, "the survivor's status to show the newcomer", func() bool { return len(survivor.Status(t.Context()).Nodes) == 4 })
	if from := must(survivor.Recover(t.Context(), "catalog", "")); from != survivor.name {
		t.Errorf("it recovered from %s", from)
	}

	next := must(survivor.CreateRepo(t.Context(), cluster.NewRepo("next")))
	for _, n := range []*testNode{survivor, newcomer} {
		must(0, n.Sync(t.Context()))
		state := n.State()
		if state.Repos.Len() != repos+1 || len(state.Nodes) != 4 || n.Credential("revoked") != nil || next.ID <= repos || state.Epoch <= epoch {
			t.Errorf("%s has %d repositories, the last with id %d, %d nodes, epoch %d, and the revoked token %v",
				n.name, state.Repos.Len(), next.ID, len(state.Nodes), state.Epoch, n.Credential("revoked"))
		}
	}
}

// A member that was replaced while it was down is switched on in a disaster, and is the one that is asked.
func TestARecoveryStartsFromAFormerMemberOnlyForWantOfItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, want := range []string{"successor", "n2"} {
		t.Run(want, func(t *testing.T) {
			nodes := startCluster(t, 4)
			former := nodes[2]
			former.stop()
			successor := nodes[0].add("successor")
			must(0, successor.Update(t.Context(), func(s *cluster.State) error { s.CatalogMembers[2] = successor.addr; return nil }))
			awaitVoters(nodes[0], nodes[1], successor)
			must(nodes[3].CreateRepo(t.Context(), cluster.NewRepo("kept")))
			stop(nodes[:2]...)
			withData := 1
			if want != successor.name {
				successor.stop()
				withData = 0
			}
			nodes[3].awaitStuck(withData) // or else a last leader could tell the former member
			former.start()
			grouptest.Await(t, "the former member to read its disk", func() bool {
				return etcdgroup.Poll(t.Context(), former.cfg.Client, etcdgroup.Catalog, former.peers)[former.addr].MemberID != 0
			})
			if from := must(former.Recover(t.Context(), "catalog", "")); from != want || former.State().Repos.Get("kept") == nil {
				t.Errorf("it recovered from %s, and has the repositories %v", from, former.State().Repos)
			}
		})
	}
}

// The survivor of a first recovery is back for a third. Its history had more changes, but the second gave it up.
func TestACopyOfAHistoryThatWasGivenUpReplacesNoOther(t *testing.T) {
	nodes := startCluster(t, 3)
	must(0, nodes[0].PutCredential(t.Context(), token("stolen")))
	stop(nodes[1:]...)
	nodes[0].awaitStuck(1)
	must(nodes[0].Recover(t.Context(), "catalog", ""))
	for range 50 {
		must(nodes[0].AdvanceEpoch(t.Context()))
	}
	givenUp := nodes[0].State()
	nodes[0].stop()

	each(nodes[1:], (*testNode).start)
	nodes[1].awaitStuck(2)
	must(nodes[1].Recover(t.Context(), "catalog", ""))
	if state := nodes[1].State(); state.Revision <= givenUp.Revision {
		t.Errorf("the revision went back from %d to %d", givenUp.Revision, state.Revision)
	}
	awaitVoters(nodes[1:]...)
	must(nodes[1].CreateRepo(t.Context(), cluster.NewRepo("real")))
	must(0, nodes[1].DeleteCredential(t.Context(), "stolen"))
	stop(nodes[1:]...)

	nodes[1].start()
	nodes[0].start()
	nodes[1].awaitStuck(2)
	grouptest.Await(t, "the two histories to meet", func() bool { return nodes[1].Status(t.Context()).Groups[0].Rivals != nil })
	must(nodes[1].Recover(t.Context(), "catalog", nodes[1].name))
	if repos := nodes[1].State().Repos; repos.Get("real") == nil || nodes[1].Credential("stolen") != nil {
		t.Errorf("the catalog has the repositories %v, and the revoked token %v", repos, nodes[1].Credential("stolen"))
	}
}

// A gateway followed one recovery, and was off for another. It is back for a third. The disks are the same whichever came
// first, and a clock may have gone back in between, so the operator must choose.
func TestNoClockLetsACopyThatWasGivenUpWinARecovery(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		gatewaysClock time.Duration
		keepsGateways bool
	}{
		"the later copy was given up":   {time.Hour, false},
		"the earlier copy was given up": {time.Hour, true},
		"the later member was given up": {-time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startCluster(t, 4)
			survivor, gateway := nodes[0], nodes[3]
			must(0, gateway.Sync(t.Context()))
			stop(nodes[1:3]...)
			survivor.awaitStuck(1)
			followed := must(gateway.whole().leap(uint64(time.Now().Add(c.gatewaysClock).Unix())))
			followed.Rows = append(followed.Rows, credentialRow(token("gateway's")))
			must(0, gateway.keepIfLater(followed))
			gateway.stop()
			must(survivor.Recover(t.Context(), "catalog", ""))
			must(survivor.CreateRepo(t.Context(), cluster.NewRepo("survivors")))
			revision := max(followed.Revision, survivor.State().Revision)

			survivor.stop()
			survivor.start()
			gateway.start()
			survivor.awaitStuck(1)
			grouptest.Await(t, "the gateway to answer", func() bool {
				return survivor.introduceTo(t.Context(), []string{gateway.addr}, timeouts.Probe)[0].Cluster != ""
			})
			for _, choice := range []string{"", nodes[1].name} {
				_, err := survivor.Recover(t.Context(), "catalog", choice)
				if _, refused := errors.AsType[Refusal](err); !refused || survivor.State().Repos.Get("survivors") == nil {
					t.Fatalf("with the choice %q, a recovery says %v, and leaves the repositories %v", choice, err, survivor.State().Repos)
				}
			}
			kept := survivor
			if c.keepsGateways {
				kept = gateway
			}
			must(survivor.Recover(t.Context(), "catalog", kept.name))
			for _, n := range []*testNode{survivor, gateway} {
				must(0, n.Sync(t.Context()))
				state, credential := n.State(), n.Credential("gateway's")
				if (state.Repos.Get("survivors") == nil) != c.keepsGateways || (credential != nil) != c.keepsGateways || state.Revision <= revision {
					t.Errorf("%s has the repositories %v, the token %v, and revision %d after %d", n.name, state.Repos, credential, state.Revision, revision)
				}
			}
		})
	}
}

// The survivor of a first recovery came back, and its node followed the second. Its member had yet to join when that was lost
// too. Every clock is right, and no node's copy disputes another's.
func TestAMemberThatWasGivenUpDoesNotOverruleEveryCopy(t *testing.T) {
	nodes := startCluster(t, 3)
	survivor := nodes[0]
	stop(nodes[1:]...)
	survivor.awaitStuck(1)
	second := must(survivor.whole().leap(uint64(time.Now().Add(time.Hour).Unix())))
	second.Rows = append(second.Rows, credentialRow(token("kept")))
	must(survivor.Recover(t.Context(), "catalog", ""))

	survivor.stop()
	survivor.start()
	survivor.awaitStuck(1)
	must(0, survivor.keepIfLater(second))
	must(survivor.Recover(t.Context(), "catalog", ""))
	if survivor.Credential("kept") == nil {
		t.Error("the catalog has lost the token")
	}
}

// partCatalogs recovers the second and third nodes, and then the first alone, which is left running. No disk shows which came
// last, so this also stands for the other order, under a clock that was ahead. Any further nodes follow the pair, and are then off.
func partCatalogs(nodes []*testNode) (kept []*testNode, givenUp *testNode) {
	kept, givenUp, ctx := nodes[1:3], nodes[0], nodes[0].t.Context()
	stop(givenUp, kept[1])
	kept[0].awaitStuck(1)
	must(kept[0].Recover(ctx, "catalog", ""))
	kept[1].start()
	awaitVoters(kept...)
	must(kept[0].CreateRepo(ctx, cluster.NewRepo("kept")))
	each(nodes[1:], func(n *testNode) { must(0, n.Sync(ctx)) })
	stop(nodes[1:]...)
	givenUp.start()
	givenUp.awaitStuck(1)
	must(givenUp.Recover(ctx, "catalog", ""))
	must(givenUp.CreateRepo(ctx, cluster.NewRepo("given-up")))
	return kept, givenUp
}

func TestAnOperatorChoosesBetweenRivalCatalogs(t *testing.T) {
	t.Parallel()
	for name, powerCut := range map[string]bool{"after a power cut": true, "while the one to give up runs": false} {
		t.Run(name, func(t *testing.T) {
			nodes := startCluster(t, 3)
			kept, givenUp := partCatalogs(nodes)
			if powerCut {
				givenUp.stop()
				givenUp.start()
			}
			each(kept, (*testNode).start)
			kept[0].awaitStuck(3)
			if advice := kept[0].Status(t.Context()).Advice; !strings.Contains(strings.Join(advice, " "), "has two histories") {
				t.Errorf("the advice is %q", advice)
			}
			if from, err := kept[0].Recover(t.Context(), "catalog", ""); err == nil || kept[0].State().Repos.Get("kept") == nil {
				t.Fatalf("it recovered from %q (%v), and has the repositories %v", from, err, kept[0].State().Repos)
			}
			must(givenUp.Recover(t.Context(), "catalog", kept[1].name)) // Any node takes the command.
			awaitVoters(nodes...)
			for _, n := range nodes {
				must(0, n.Sync(t.Context()))
				if repos := n.State().Repos; repos.Len() != 1 || repos.Get("kept") == nil {
					t.Errorf("%s has the repositories %v", n.name, repos)
				}
			}
		})
	}
}

// The member with the later epoch comes back while its rivals run, and then they are lost. A gateway still has their catalog.
func TestAMemberThatWasGivenUpDoesNotOverruleEveryCopyThoughItsClockWasAhead(t *testing.T) {
	nodes := startCluster(t, 4)
	must(0, nodes[0].Update(t.Context(), func(s *cluster.State) error { s.TrustDisks = true; return nil }))
	kept, givenUp := partCatalogs(nodes)
	gateway := nodes[3]
	givenUp.stop()
	each(nodes[1:], (*testNode).start)
	each(kept, (*testNode).join)
	givenUp.start()
	grouptest.Await(t, "the rivals to stop", func() bool { return givenUp.Status(t.Context()).Groups[0].Rivals != nil })
	stop(kept...)
	givenUp.awaitStuck(1)

	if _, err := givenUp.Recover(t.Context(), "catalog", ""); err == nil {
		t.Fatalf("it recovered with no question, and has the repositories %v", givenUp.State().Repos)
	}
	must(givenUp.Recover(t.Context(), "catalog", gateway.name))
	if repos := givenUp.State().Repos; repos.Len() != 1 || repos.Get("kept") == nil {
		t.Errorf("the catalog has the repositories %v", repos)
	}
}

// The node with the latest copy is off throughout the recovery, which has never heard of it.
func TestANodeThatMissedARecoveryTakesItsCatalogAndJoinsAgain(t *testing.T) {
	nodes := startCluster(t, 3)
	survivor := nodes[0]
	survivor.stop()
	absent := nodes[1].add("absent")
	lost := must(absent.CreateRepo(t.Context(), cluster.NewRepo("lost")))
	before, _ := absent.Self()
	stop(absent, nodes[1], nodes[2])
	survivor.start()
	survivor.awaitStuck(1)
	must(survivor.Recover(t.Context(), "catalog", ""))
	kept := must(survivor.CreateRepo(t.Context(), cluster.NewRepo("kept")))

	absent.start()
	grouptest.Await(t, "the node to learn that it is forgotten", func() bool { return errors.Is(absent.Join(t.Context()), ErrStaleID) })
	absent.stop()
	absent.start()
	absent.join()
	after, _ := absent.Self()
	if repos := absent.State().Repos; repos.Len() != 1 || repos.Get("kept") == nil || kept.ID == lost.ID || after.ID == before.ID {
		t.Errorf("it is node %d, and has the repositories %v", after.ID, repos)
	}
}

// The only node that has the latest copy falls silent as soon as the group runs, so the new leader cannot ask it.
func TestARecoveryKeepsTheCopyThatItFoundAsItBegan(t *testing.T) {
	nodes := startCluster(t, 4)
	survivor, holder := nodes[0], nodes[3]
	must(0, survivor.PutCredential(t.Context(), token("revoked")))
	survivor.stop()
	must(0, holder.DeleteCredential(t.Context(), "revoked"))
	stop(nodes[1:3]...)
	survivor.start()
	survivor.awaitStuck(1)
	rpc.HandleJSON(holder.cfg.Server, methodIntroduce, func(ctx context.Context, addr string) (introduction, error) {
		if _, _, err := survivor.leader.rawStore(); err == nil {
			return introduction{}, errors.New("paused")
		}
		return holder.meet(ctx, addr)
	})
	must(survivor.Recover(t.Context(), "catalog", ""))
	if survivor.Credential("revoked") != nil {
		t.Error("the revoked token is back")
	}
}

func TestATokenThatAnyNodeKnowsToBeRevokedResumesNothing(t *testing.T) {
	nodes := startCluster(t, 3)
	behind := nodes[0]
	must(0, behind.PutCredential(t.Context(), token("stolen")))
	stolen := behind.Credential("stolen").Issue()
	behind.stop()
	must(0, nodes[1].DeleteCredential(t.Context(), "stolen"))
	stop(nodes[1:]...)
	nodes[1].start()
	behind.start()
	if _, err := behind.Resume(t.Context(), "catalog", stolen); !errors.Is(err, ErrRevoked) {
		t.Errorf("it ended in %v", err)
	}
}

func TestARevocationThatOnlyASlowNodeKnowsOutlastsARecovery(t *testing.T) {
	nodes := startCluster(t, 4)
	survivor, slow := nodes[0], nodes[3]
	must(0, survivor.PutCredential(t.Context(), token("revoked")))
	survivor.stop()
	must(0, slow.DeleteCredential(t.Context(), "revoked"))
	stop(nodes[1:3]...)
	rpc.HandleJSON(slow.cfg.Server, methodIntroduce, func(ctx context.Context, addr string) (introduction, error) {
		time.Sleep(timeouts.Probe * 3 / 2)
		return slow.meet(ctx, addr)
	})
	survivor.start()
	survivor.awaitStuck(1)
	must(survivor.Recover(t.Context(), "catalog", ""))
	if survivor.Credential("revoked") != nil {
		t.Error("the revoked token is back")
	}
}

// The member that knows of the revocation answers for its group, and is silent about its copy.
func TestNoMemberIsResumedBeforeItHasVouchedForTheToken(t *testing.T) {
	nodes := startCluster(t, 3)
	behind, knowing := nodes[0], nodes[1]
	must(0, behind.PutCredential(t.Context(), token("stolen")))
	stolen := behind.Credential("stolen").Issue()
	behind.stop()
	must(0, knowing.DeleteCredential(t.Context(), "stolen"))
	stop(nodes[1:]...)
	knowing.start()
	rpc.HandleJSON(knowing.cfg.Server, methodIntroduce, func(context.Context, string) (introduction, error) {
		return introduction{}, errors.New("paused")
	})
	behind.start()
	if _, err := behind.Resume(t.Context(), "catalog", stolen); !errors.Is(err, etcdgroup.ErrUnsettled) {
		t.Errorf("it ended in %v", err)
	}
}

func TestARepositoryWhoseRefsCannotBePartedYetHoldsUpNoOther(t *testing.T) {
	state := &cluster.State{Recovered: 7}
	for id := range cluster.RepoID(20) {
		state.Repos.Put(&cluster.Repo{ID: id, Name: fmt.Sprint(id)})
	}
	scans, outage := 0, errors.New("the bucket is down")
	c := &controller{storage: Storage{
		RepairNames: func(_ context.Context, repo *cluster.Repo) ([]cluster.Clash, error) {
			scans++
			if repo.ID%2 == 0 {
				return nil, outage
			}
			return nil, nil
		},
	}}
	restored := map[cluster.RepoID]cluster.Epoch{}
	expectScans := func(want int) {
		t.Helper()
		scans = 0
		if _, err := c.repairRepos(t.Context(), state, restored); !errors.Is(err, outage) || scans != want {
			t.Errorf("after %d scans, and not %d, it ended in %v", scans, want, err)
		}
	}
	expectScans(20)
	expectScans(10)
	outage = nil
	expectScans(10)
	state.Recovered++
	expectScans(20)
}

func TestARevocationOutlastsTheLossOfEveryNodeThatKnewOfIt(t *testing.T) {
	t.Parallel() // The mark would otherwise hold up the other tests.
	t.Run("marked", recoverWithoutARevocation)
}

func recoverWithoutARevocation(t *testing.T) {
	knownbug.Expect(t, "revocation-needs-a-majority", "the revoked token is back")
	nodes := startCluster(t, 3)
	survivor := nodes[0]
	must(0, survivor.PutCredential(t.Context(), token("revoked")))
	survivor.stop()
	must(0, nodes[1].DeleteCredential(t.Context(), "revoked"))
	stop(nodes[1:]...)
	survivor.start()
	survivor.awaitStuck(1)
	must(survivor.Recover(t.Context(), "catalog", ""))
	if survivor.Credential("revoked") != nil {
		t.Error("the revoked token is back")
	}
}
