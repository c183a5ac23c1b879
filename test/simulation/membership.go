package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/api"
)

// Join adds a node to each zone, which makes a shard and moves slots to it. Clients go to them at once.
func (c *Cluster) Join() {
	for range c.Replicas {
		c.AddNode()
	}
	c.sendClients()
}

// Remove is `coppice node remove`. It does something meanwhile, and returns once the cluster has forgotten the node.
func (c *Cluster) Remove(n *Node, meanwhile func()) {
	c.Say("  remove %s", n)
	staying := c.Others(n)
	c.Await("recovery", Timeout, func() error {
		return c.OneOf(staying).API().Do(context.Background(), http.MethodDelete, "/nodes/"+n.Name, nil, new(api.Leaving))
	})
	c.Nodes = staying // It may now stop by itself.
	defer n.Kill()
	defer c.sendClients()
	meanwhile()
	c.Await("recovery", 3*Timeout, func() error {
		status, err := c.Nodes[0].Status()
		if err == nil && slices.ContainsFunc(status.Nodes, func(s catalog.NodeStatus) bool { return s.Name == n.Name }) {
			err = fmt.Errorf("%s is still there: %+v", n, status)
		}
		return err
	})
	n.Terminate()
}

func (c *Cluster) sendClients() {
	c.Load.SetNodes(urls(c.Nodes))
	c.Stories.SetNodes(urls(c.Nodes))
}
