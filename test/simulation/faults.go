package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/workload"
	"coppice.dev/coppice/test/simulation/network"
)

// A Fault is something that befalls one node for a while.
type Fault struct {
	Name string
	// Begin returns what ends the fault. A fault of a link is between the victim and the peer, which others ignore.
	Begin func(c *Cluster, victim, peer *Node) (end func())
	// CutsOff says that the victim reaches no majority, OfLink that the peer suffers too, and Destroys that data is lost.
	CutsOff, OfLink, Destroys bool
}

// The faults. Clients reach every node that runs, throughout.
var (
	Isolate = cutNode("isolate", true, func(network.Flow, bool) bool { return true })
	Mute    = cutNode("mute", true, func(_ network.Flow, outward bool) bool { return outward })
	Deaf    = cutNode("deaf", true, func(_ network.Flow, outward bool) bool { return !outward })
	// LostReplies has the victim's requests carried out, but it never hears so.
	LostReplies = cutNode("lost-replies", false, func(f network.Flow, outward bool) bool { return f.Reply && !outward })
	// Unreachable lets the victim call others, but no one call it, as behind a bad firewall.
	Unreachable = cutNode("unreachable", false, func(f network.Flow, outward bool) bool { return f.Reply == outward })

	Link     = cutLink("link", func(bool) bool { return true })
	MuteLink = cutLink("mute-link", func(outward bool) bool { return outward })
	DeafLink = cutLink("deaf-link", func(outward bool) bool { return !outward })

	Pause = Fault{Name: "pause", Begin: func(_ *Cluster, victim, _ *Node) func() {
		victim.Pause()
		return victim.Resume
	}}
	// SlowDisk lets the victim answer pings, while each sync takes longer than an election.
	SlowDisk = SlowSyncs(500 * time.Millisecond)
	Kill     = Fault{Name: "kill", Begin: func(_ *Cluster, victim, _ *Node) func() {
		victim.Kill()
		return victim.Start
	}}
	// RollBack restarts the victim on its disk as that was when the Episode began.
	RollBack = Fault{Name: "old-disk", Destroys: true, Begin: func(c *Cluster, victim, _ *Node) func() {
		victim.RestoreDisk(c.oldDisks[victim])
		return victim.Start
	}}
	Wipe = Fault{Name: "empty-disk", Destroys: true, Begin: func(_ *Cluster, victim, _ *Node) func() {
		victim.RestoreDisk(EmptyDisk)
		return victim.Start
	}}

	// Faults has all of them.
	Faults = []Fault{Isolate, Mute, Deaf, LostReplies, Unreachable, Link, MuteLink, DeafLink, Pause, SlowDisk, Kill, RollBack, Wipe}
)

// NoUploads has the victim's disk fail every large pack, and nothing else. It is not among Faults, since most games write none.
var NoUploads = Fault{Name: "no-uploads", Begin: func(c *Cluster, victim, _ *Node) func() {
	uploads := filepath.Join(victim.Dir(), "packs", "uploads")
	c.must(os.Rename(uploads, uploads+".away"))
	c.must(os.WriteFile(uploads, nil, 0o600))
	return func() { c.must(errors.Join(os.Remove(uploads), os.Rename(uploads+".away", uploads))) }
}}

// SlowSyncs adds to the time of each of the victim's syncs.
func SlowSyncs(by time.Duration) Fault {
	return Fault{Name: "slow-disk", Begin: func(_ *Cluster, victim, _ *Node) func() {
		victim.SetSyncTime(by)
		return func() { victim.SetSyncTime(0) }
	}}
}

// SlowLink delays all that the victim sends.
func SlowLink(by time.Duration) Fault {
	return Fault{Name: "slow-link", Begin: func(c *Cluster, victim, _ *Node) func() {
		c.Say("  packets from %s take %v more", victim, by)
		c.network.Delay(victim.Host, by)
		return func() { c.network.Delay(victim.Host, 0) }
	}}
}

// Cut loses the packets of the flows between nodes that it matches, until heal is called.
func (c *Cluster) Cut(name string, matches func(network.Flow) bool) (heal func()) {
	c.Say("  cut: %s", name)
	undo := c.network.Cut(func(f network.Flow) bool { return f.From != clientHost && f.To != clientHost && matches(f) })
	heal = sync.OnceFunc(func() {
		c.Say("  heal: %s", name)
		undo()
	})
	c.heals = append(c.heals, heal)
	return heal
}

func cutNode(name string, cutsOff bool, loses func(f network.Flow, outward bool) bool) Fault {
	return Fault{Name: name, CutsOff: cutsOff, Begin: func(c *Cluster, victim, _ *Node) func() {
		return c.Cut(fmt.Sprint(name, " ", victim), func(f network.Flow) bool {
			return touches(f, victim.Host) && loses(f, f.From == victim.Host)
		})
	}}
}

func cutLink(name string, loses func(outward bool) bool) Fault {
	return Fault{Name: name, OfLink: true, Begin: func(c *Cluster, victim, peer *Node) func() {
		return c.Cut(fmt.Sprint(name, " ", victim, " to ", peer), func(f network.Flow) bool {
			return touches(f, victim.Host) && touches(f, peer.Host) && loses(f.From == victim.Host)
		})
	}}
}

func touches(f network.Flow, host netip.Addr) bool { return f.From == host || f.To == host }

// A Blow is a fault at a time and place.
type Blow struct {
	Fault
	// If the fault is of a link and Peer is nil, one is drawn.
	Victim, Peer *Node
	// After counts from the start of the Episode.
	After, Length time.Duration
}

// Begin starts a fault, whatever the blow's times, and returns what ends it. The record has it once it has ended.
func (c *Cluster) Begin(b Blow) (end func()) {
	victims := []*Node{b.Victim}
	if b.OfLink {
		b.Peer = cmp.Or(b.Peer, c.OneOf(c.Others(b.Victim)))
		victims = append(victims, b.Peer)
	}
	stop := b.Begin(c, b.Victim, b.Peer)
	f := record.Fault{Name: fmt.Sprint(b.Name, " ", victims), Start: c.Log.Now(), CutOff: b.CutsOff}
	for _, n := range victims {
		f.Victims = append(f.Victims, workload.NodeName(n.URL))
	}
	return func() {
		f.End = c.Log.Now()
		c.Log.Fault(&f)
		stop()
	}
}

// Episode deals some blows to a healthy cluster, each after a Burst. They may overlap. It returns once the cluster has recovered.
// At most one node's disk may be destroyed in an episode, unless there are five replicas.
func (c *Cluster) Episode(blows ...Blow) {
	type step struct {
		at time.Duration
		do func()
	}
	var steps []step
	for _, b := range blows {
		c.Say("%s of %s, after %v, for %v", b.Name, b.Victim, b.After, b.Length)
		var end func()
		steps = append(steps,
			step{b.After - burstSpan, c.beginBurst}, step{b.After, func() { end = c.Begin(b) }}, step{b.After + b.Length, func() { end() }})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	c.saveOldDisks(blows)
	began := time.Now().Add(burstSpan)
	for _, s := range steps {
		time.Sleep(time.Until(began.Add(s.at)))
		s.do()
	}
	if mayNeedOperator(blows) {
		c.ResumeIfAdvised()
	}
	c.Recover()
}

// saveOldDisks copies the disks that are to be rolled back, and lets the copies fall behind.
func (c *Cluster) saveOldDisks(blows []Blow) {
	c.oldDisks = map[*Node]Disk{}
	for _, b := range blows {
		if b.Name == RollBack.Name {
			c.oldDisks[b.Victim] = b.Victim.SaveDisk()
		}
	}
	if len(c.oldDisks) > 0 {
		time.Sleep(time.Duration(c.Random.Int64N(int64(3 * Grace))))
	}
}

// mayNeedOperator reports whether a disk is destroyed while some other node suffers too, which is more than a minority of three.
func mayNeedOperator(blows []Blow) bool {
	return slices.ContainsFunc(blows, func(a Blow) bool {
		return a.Destroys && slices.ContainsFunc(blows, func(b Blow) bool { return b.Victim != a.Victim || b.OfLink })
	})
}
