package index

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// Scan visits every entry of a kind, once for each node that has it. It is for migrations, since each node reads all that it
// holds. It fails unless the nodes that it could not read are too few to be hiding an entry.
func (c *Client) Scan(ctx context.Context, kind Kind, visit func(Key, []Entry)) error {
	p := c.placer.current()
	var silent []cluster.Node
	for _, node := range slices.Concat(p.leaving, p.nodes) {
		if err := c.scanNode(ctx, node, kind, visit); err != nil {
			silent = append(silent, node)
			if p.couldBeQuorum(silent) {
				return fmt.Errorf("reading the index of %s: %w", node.Name, err)
			}
		}
	}
	return ctx.Err()
}

func (c *Client) scanNode(ctx context.Context, node cluster.Node, kind Kind, visit func(Key, []Entry)) error {
	for some := range slices.Chunk(allPartitions(), partitionsPerMove) {
		req := firstPage(some)
		req.only = kind
		err := c.eachPage(ctx, node, req, func(sets []encodedSet) error {
			for _, e := range sets {
				entries, err := decodeEntries(nil, e.entries)
				if err != nil {
					return err
				}
				visit(Key{kind, cluster.RepoID(binary.BigEndian.Uint32(e.key[4:])), string(e.key[keyHeadBytes:])}, entries)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
