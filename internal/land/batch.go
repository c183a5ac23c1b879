package land

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/push"
)

// maxMergeBytes is the size of the largest object that a landing reads.
const maxMergeBytes = 32 << 20

// batch is some changes stacked on a branch's tip, in memory, until one push lands them all.
type batch struct {
	// stored is all that the branch holds, and start is its tip. Both are empty for a new trunk.
	stored history.Scope
	start  history.Root

	tip   object.ID
	packs []*packfile.Received
	// made holds the objects that merges made, and entries is those objects as a pack holds them.
	made    map[object.ID][]byte
	entries []byte
	// landed maps each commit of the batch to the pushed ones that it stands for, and became is the
	// other way round.
	landed map[object.ID][]object.ID
	became map[object.ID]object.ID
}

// landBatch stacks the changes on the branch as it is now, and pushes the result. If it returns
// nil, every ticket has its result.
func (l *Lander) landBatch(ctx context.Context, reader *history.Reader, tickets []*ticket) error {
	repo, ref := reader.Repo, tickets[0].ref
	b, err := openBatch(ctx, reader, ref)
	if err != nil {
		return err
	}
	defer b.close()
	for _, t := range tickets {
		t.result = b.add(ctx, t.change)
		if _, refused := errors.AsType[*push.Refusal](t.result.Err); t.result.Err != nil && !refused {
			return t.result.Err
		}
	}
	if b.tip == b.start.ID {
		return nil
	}

	pack, err := b.pack()
	if err != nil {
		return err
	}
	last := tickets[len(tickets)-1]
	req := push.Request{
		Repo: repo, Pusher: last.pusher, User: last.user, Landed: b.landed,
		Commands: []protocol.Update{{Ref: ref, Old: b.start.ID, New: b.tip}},
		Pack:     pack,
	}
	if err = l.config.Pusher.Push(ctx, req)[0].Err; err == nil {
		swaps.Inc()
	}
	return err
}

func openBatch(ctx context.Context, reader *history.Reader, ref string) (*batch, error) {
	b := &batch{made: map[object.ID][]byte{}, landed: map[object.ID][]object.ID{}, became: map[object.ID]object.ID{}}
	record, err := reader.Ledger.Read(ctx, reader.Repo.ID, ref)
	switch {
	case err != nil:
		return nil, err
	case !record.Exists() && ref == reader.Repo.Trunk:
		return b, nil
	case !record.Exists():
		return nil, &push.Refusal{Reason: push.BadName, Message: fmt.Sprintf("there is no %s to land on", ref)}
	}
	if b.start, err = reader.TipRoot(ctx, record); err != nil {
		return nil, err
	}
	b.tip = record.Tip
	b.stored, err = reader.Open(record.Line).Within(ctx, record.Line.Needs())
	return b, err
}

func (b *batch) close() {
	for _, p := range b.packs {
		_ = p.Close() // it was only read
	}
}

// receive makes the objects of a change readable.
func (b *batch) receive(ctx context.Context, c *change) error {
	received, err := packfile.Receive(bytes.NewReader(c.pack), packfile.DefaultLimits, "")
	if err != nil {
		return err
	}
	err = received.Resolve(ctx, func(ctx context.Context, id object.ID) (object.Type, []byte, error) {
		o, err := b.stored.Object(ctx, id)
		return o.Type, o.Data, err
	})
	b.packs = append(b.packs, received)
	return err
}

var errTooLarge = errors.New("too large to merge")

// read returns an object of the branch or of the batch.
func (b *batch) read(ctx context.Context, id object.ID) ([]byte, error) {
	if data, ok := b.made[id]; ok || id.IsZero() {
		return data, nil
	}
	for _, p := range b.packs {
		if e, ok := p.Find(id); ok && e.Size > maxMergeBytes {
			return nil, errTooLarge
		} else if ok {
			return p.Content(ctx, e)
		}
	}
	o, err := b.stored.Object(ctx, id)
	return o.Data, err
}

// readBlob is read for an object that may be huge.
func (b *batch) readBlob(ctx context.Context, id object.ID) ([]byte, error) {
	if e, found, err := b.stored.FindEntry(ctx, id); err != nil {
		return nil, err
	} else if found && e.Size > maxMergeBytes {
		return nil, errTooLarge
	}
	return b.read(ctx, id)
}

// write makes an object, as a delta against the version that it replaces if that is smaller.
func (b *batch) write(t object.Type, data []byte, replaces object.ID, previous []byte) (object.ID, error) {
	id, err := object.Hash(t, data)
	if _, dup := b.made[id]; dup || err != nil || id == replaces {
		return id, err
	}
	b.made[id] = data
	if delta := packfile.Diff(previous, data); delta != nil && !replaces.IsZero() {
		b.entries = packfile.AppendDelta(b.entries, replaces, delta)
	} else {
		b.entries = packfile.AppendWhole(b.entries, t, data)
	}
	return id, nil
}

// pack returns every object that the batch has met. The push keeps those that its tip reaches.
func (b *batch) pack() ([]byte, error) {
	count := len(b.made)
	for _, p := range b.packs {
		count += p.Len()
	}
	var out bytes.Buffer
	w := packfile.NewWriter(&out, uint32(count))
	for _, p := range b.packs {
		for e := range p.All() {
			if err := p.WriteEntry(w, e); err != nil {
				return nil, err
			}
		}
	}
	_, err := w.Write(b.entries)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}
