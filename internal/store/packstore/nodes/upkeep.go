package nodes

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
)

// List returns at most limit of a node's copies in some slots, which must ascend. They are in order of
// Name.Key, from after a name; the zero name is before all. Fewer than limit means that there are no more.
func (c *Client) List(
	ctx context.Context, id cluster.NodeID, slots []cluster.Slot, after packstore.Name, limit int,
) ([]Copy, error) {
	var copies []Copy
	for len(copies) < limit {
		want := min(limit-len(copies), maxListCopies)
		req := listRequest{after, uint64(want), slots}
		page, err := c.askForCopies(ctx, id, methodList, message.Encode(req.fields))
		copies = append(copies, page...)
		if err != nil || len(page) < want {
			return copies, err
		}
		after = page[want-1].Name
	}
	return copies, nil
}

// Stat returns the copies that a node has of some packs, without reading them.
func (c *Client) Stat(ctx context.Context, id cluster.NodeID, names ...packstore.Name) ([]Copy, error) {
	var copies []Copy
	for names := range slices.Chunk(names, maxListCopies) {
		page, err := c.askForCopies(ctx, id, methodStat, nameList(names).encode())
		if err != nil {
			return nil, err
		}
		copies = append(copies, page...)
	}
	return copies, nil
}

// DeleteOn removes a node's copies of some packs. A copy that is not there is no error.
func (c *Client) DeleteOn(ctx context.Context, id cluster.NodeID, names ...packstore.Name) error {
	const namesPerCall = 1024
	node, err := c.node(id)
	for names := range slices.Chunk(names, namesPerCall) {
		if err == nil {
			_, err = c.call(ctx, node, methodDelete, nameList(names).encode())
		}
	}
	return err
}

// Verify has a node read all of its copy. A bad one gives packstore.ErrGone or packstore.ErrDamaged.
func (c *Client) Verify(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if err := c.askWithOthers(ctx, id, methodVerifyAll, at).err; !errors.Is(err, errLeftOut) {
		return err
	}
	return c.ask(ctx, id, methodVerify, at, at.Size)
}

// CopyTo returns once a node has a sound and durable copy of a pack, under the same name. The node
// fetches it from at.Nodes, if it needs to. It gives packstore.ErrGone only if every one of those says so, and
// packstore.ErrDamaged only if the node has a damaged copy that it cannot replace.
func (c *Client) CopyTo(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if err := c.askWithOthers(ctx, id, methodCopyAll, at).err; !errors.Is(err, errLeftOut) {
		return err
	}
	return c.ask(ctx, id, methodCopy, copyRequest{at, id == c.self}, at.Size)
}

func (c *Client) askForCopies(ctx context.Context, id cluster.NodeID, m rpc.Method, req []byte) ([]Copy, error) {
	node, err := c.node(id)
	if err != nil {
		return nil, err
	}
	reply, err := c.call(ctx, node, m, req)
	if err != nil {
		return nil, err
	}
	var copies copyList
	err = message.Decode(reply, copies.fields)
	return copies, err
}

// ask makes a call about a whole pack. Its bound keeps a node that answers pings, but whose store
// hangs, from stalling repair or a check for ever.
func (c *Client) ask(ctx context.Context, id cluster.NodeID, m rpc.Method, req any, packBytes int64) error {
	const slowestBytesPerSecond = 1 << 20
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(packBytes/slowestBytesPerSecond)*time.Second)
	defer cancel()
	node, err := c.node(id)
	if err != nil {
		return err
	}
	_, err = rpc.CallJSON[struct{}](ctx, c.detour, node.Addr, m, req)
	return blame(node, err)
}
