package workload

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

// delivery is a pack that was sent for tip, to a client that owns just what haves reach.
type delivery struct {
	pack    []byte
	tip     object.ID
	haves   []*commit
	shallow bool // commits may lack their parents
}

// receive proves that a delivery is safe and closed (I6), and adds its objects to the graph. It
// returns the commits in it that tip does not reach.
func (g *graph) receive(d delivery, scratchDir string) (extras []object.ID, err error) {
	pack, err := packfile.Receive(g.format, bytes.NewReader(d.pack), packfile.DefaultLimits, scratchDir)
	if err != nil {
		return nil, err
	}
	defer pack.Close()
	err = pack.Resolve(context.Background(), func(_ context.Context, id object.ID) (object.Type, []byte, error) {
		if !g.owns(d.haves, id) {
			return 0, nil, packfile.ErrNoBase
		}
		it := g.item(id)
		return it.typ, it.content(), nil
	})
	if err != nil {
		return nil, err
	}
	if sent := int(binary.BigEndian.Uint32(d.pack[8:])); sent != pack.Len() {
		return nil, fmt.Errorf("%d entries hold only %d objects", sent, pack.Len())
	}
	fresh, err := g.checkLinks(pack, d)
	if err != nil || d.shallow {
		return nil, err
	}
	for _, it := range fresh {
		g.put(it)
	}
	// One walk within the pack settles nearly all. To ask of each commit by itself takes quadratic time.
	tip, reached := g.adopt(d.tip), map[*commit]bool{}
	tip.walk(reached, func(c *commit) bool { _, sent := pack.Find(c.id); return !sent }, func(*commit) {})
	for e := range pack.All() {
		if e.Type != object.TypeCommit {
			continue
		}
		if c := g.adopt(e.ID); !reached[c] && !tip.reaches(c) {
			extras = append(extras, e.ID)
		}
	}
	return extras, nil
}

// checkLinks follows every link in a pack, and returns the objects that the graph lacks.
func (g *graph) checkLinks(pack *packfile.Received, d delivery) (fresh []*item, err error) {
	present := func(id object.ID) bool {
		_, sent := pack.Find(id)
		return sent || g.owns(d.haves, id)
	}
	if !present(d.tip) {
		return nil, fmt.Errorf("the tip %s is missing", d.tip)
	}
	earlier := make(map[object.ID]bool, pack.Len())
	for e := range pack.All() {
		if _, sent := pack.Find(e.Base); sent && !earlier[e.Base] {
			return nil, fmt.Errorf("the delta %s comes before its base %s", e.ID, e.Base)
		}
		earlier[e.ID] = true
		it := g.item(e.ID)
		if it == nil {
			content, err := pack.Content(context.Background(), e)
			if err != nil {
				return nil, err
			}
			if err := g.format.Check(e.Type, content); err != nil {
				return nil, err
			}
			it = &item{format: g.format, typ: e.Type, head: bytes.Clone(content)}
			fresh = append(fresh, it)
		}
		for _, id := range it.links(d.shallow) {
			if !present(id) {
				return nil, fmt.Errorf("the %s %s links to %s, which is missing", e.Type, e.ID, id)
			}
		}
	}
	return fresh, nil
}

func (it *item) links(shallow bool) (ids []object.ID) {
	switch it.typ {
	case object.TypeCommit:
		c, _ := object.ParseCommit(it.head) // it has passed object.Check
		ids = append(ids, c.Tree)
		if !shallow {
			ids = append(ids, c.Parents...)
		}
	case object.TypeTag:
		tag, _ := object.ParseTag(it.head)
		ids = append(ids, tag.Target)
	case object.TypeTree:
		for _, e := range it.entries() {
			ids = append(ids, e.ID)
		}
	}
	return ids
}
