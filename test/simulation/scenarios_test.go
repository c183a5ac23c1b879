package simulation_test

import (
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/workload"
	"coppice.dev/coppice/test/simulation"
)

// scenarios are orders of events that pairs of faults seldom or never make. Each leaves every node running, and no cut.
var scenarios = []game{
	{name: "amnesia", play: amnesia},
	{name: "blackout", play: blackout},
	{name: "crash-loop", play: crashLoop},
	{name: "flap", play: flap},
	{name: "long-fault", play: longFault},
	{name: "rolling", play: rolling},
}

// zones returns the nodes of each zone, with the zones in a random order.
func zones(c *simulation.Cluster) [][]*simulation.Node {
	byName := map[string][]*simulation.Node{}
	for _, n := range c.Nodes {
		byName[n.Zone] = append(byName[n.Zone], n)
	}
	var zones [][]*simulation.Node
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		zones = append(zones, byName[name])
	}
	c.Random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	return zones
}

// beginAll starts a fault on each of some nodes.
func beginAll(c *simulation.Cluster, f simulation.Fault, victims []*simulation.Node) (endAll func()) {
	c.Burst()
	var ends []func()
	for _, n := range victims {
		ends = append(ends, c.Begin(simulation.Blow{Fault: f, Victim: n}))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// amnesia makes a majority that has never heard of some acknowledged writes: a zone that missed them, and one that forgets them.
// The only witnesses are paused. That majority must wait (I8).
func amnesia(c *simulation.Cluster) {
	zones, half := zones(c), c.Replicas/2
	forgetful, behind, witnesses := zones[0], slices.Concat(zones[1:1+half]...), slices.Concat(zones[1+half:]...)
	disks := map[*simulation.Node]simulation.Disk{}
	if c.Random.IntN(3) > 0 {
		for _, n := range forgetful {
			disks[n] = n.SaveDisk()
		}
	}
	heal := beginAll(c, simulation.Isolate, behind)
	c.AwaitProgress(c.Others(behind...))
	resume := beginAll(c, simulation.Pause, witnesses)
	for _, n := range forgetful {
		n.RestoreDisk(disks[n])
		n.Start()
	}
	heal()
	time.Sleep(8 * time.Second)
	resume()
}

// blackout kills every node at once, and brings them back one by one.
func blackout(c *simulation.Cluster) {
	defer beginAll(c, simulation.Kill, c.Nodes)()
	for _, i := range c.Random.Perm(len(c.Nodes)) {
		time.Sleep(c.Length() / 4)
		c.Nodes[i].Start()
	}
}

// crashLoop kills a node at every stage of starting and catching up, at first with an empty disk.
func crashLoop(c *simulation.Cluster) {
	victim := c.Victim()
	defer c.Begin(simulation.Blow{Fault: simulation.Wipe, Victim: victim})()
	for range 8 {
		victim.Start()
		time.Sleep(c.Length() / 10)
		victim.Kill()
	}
}

// flap has faults that destroy nothing come and go, with no time to recover between them.
func flap(c *simulation.Cluster) {
	for range 12 {
		if f := simulation.Faults[c.Random.IntN(len(simulation.Faults))]; !f.Destroys {
			c.Burst()
			end := c.Begin(simulation.Blow{Fault: f, Victim: c.OneOf(c.Nodes)})
			time.Sleep(c.Length() / 4)
			end()
			time.Sleep(c.Length() / 20)
		}
	}
}

// longFault lasts until the other nodes have shown that they work, and then for longer than the grace period.
func longFault(c *simulation.Cluster) {
	faults := slices.DeleteFunc(slices.Clone(simulation.Faults), func(f simulation.Fault) bool { return f.Destroys })
	b := simulation.Blow{Fault: faults[c.Random.IntN(len(faults))], Victim: c.Victim()}
	spared := c.Others(b.Victim)
	if b.OfLink {
		b.Peer = c.OneOf(spared)
		spared = c.Others(b.Victim, b.Peer)
	}
	c.Burst()
	defer c.Begin(b)()
	c.AwaitProgress(spared)
	time.Sleep(simulation.Grace + upTo(c, 2*simulation.Grace))
}

// rolling restarts three nodes as an upgrade does, each once the last is ready. No push to a ready node may fail.
func rolling(c *simulation.Cluster) {
	f := record.Fault{Name: "rolling restart", Gentle: true, Start: c.Log.Now()}
	for _, i := range c.Random.Perm(len(c.Nodes))[:3] {
		n := c.Nodes[i]
		c.Burst()
		n.Terminate()
		n.Start()
		c.Await("recovery", simulation.Timeout, func() error { return workload.CheckReady(n.URL) })
	}
	f.End = c.Log.Now()
	c.Log.Fault(&f)
}

// resize adds a node to each zone, and then removes one from each. It does something while each change is under way.
func resize(c *simulation.Cluster, meanwhile func()) {
	former := zones(c)
	c.Join()
	meanwhile()
	c.Recover()
	time.Sleep(upTo(c, 4*simulation.Grace))
	for _, zone := range former {
		c.Burst()
		c.Remove(c.OneOf(zone), meanwhile)
		c.AwaitHealth()
	}
}

// gentleResize may fail no push to a ready node.
func gentleResize(c *simulation.Cluster) {
	f := record.Fault{Name: "resize", Gentle: true, Start: c.Log.Now()}
	resize(c, func() {})
	f.End = c.Log.Now()
	c.Log.Fault(&f)
}

// roughResize has faults that destroy nothing strike while members and slots move.
func roughResize(c *simulation.Cluster) {
	faults := slices.DeleteFunc(slices.Clone(simulation.Faults), func(f simulation.Fault) bool { return f.Destroys })
	resize(c, func() {
		for range 3 {
			time.Sleep(upTo(c, time.Second))
			end := beginAll(c, faults[c.Random.IntN(len(faults))], []*simulation.Node{c.OneOf(c.Nodes)})
			time.Sleep(c.Length() / 4)
			end()
		}
	})
}

// withLargePacks is for loneCopy.
var withLargePacks = simulation.Config{Rate: 5, LargeShare: 0.2}

// loneCopy lets only one node store large packs, while every shard goes on committing. That node then loses its disk (I2).
func loneCopy(c *simulation.Cluster) {
	holder := c.OneOf(c.Nodes)
	mend := beginAll(c, simulation.NoUploads, c.Others(holder))
	c.Burst()
	time.Sleep(time.Second)
	restart := beginAll(c, simulation.Wipe, []*simulation.Node{holder})
	mend()
	restart()
}
