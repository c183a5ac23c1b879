package refstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"strings"

	"coppice.dev/coppice/internal/cluster"
)

// Bounds on one transaction (I7).
const (
	MaxSteps    = 64
	MaxTxnBytes = 512 << 10
)

// Check reports a transaction that no Store would take, which is a bug in its writer.
func (t Txn) Check() error {
	if len(t.Steps) == 0 || len(t.Steps) > MaxSteps {
		return fmt.Errorf("a transaction has %d steps, and must have 1 to %d", len(t.Steps), MaxSteps)
	}
	for i, step := range t.Steps {
		if step.Put != nil && step.Delete {
			return errors.New("a step both puts and deletes")
		}
		for _, earlier := range t.Steps[:i] {
			if earlier.Key == step.Key {
				return fmt.Errorf("a transaction names %q twice", step.Key.Name)
			}
		}
		if i > 0 && step.Key.Slot() != t.Slot() {
			return fmt.Errorf("%q and %q are in different slots", t.Steps[0].Key.Name, step.Key.Name)
		}
	}
	if size := t.Size(); size > MaxTxnBytes {
		return fmt.Errorf("a transaction has %d bytes, and may have %d", size, MaxTxnBytes)
	}
	return nil
}

// Meets reports whether the step may be taken from its key's entry.
func (s Step) Meets(e Entry) bool {
	return e.Version == s.Expect || s.Raises && bytes.Compare(e.Value, s.Put) < 0
}

// Slot is the slot of the transaction's keys.
func (t Txn) Slot() cluster.Slot { return t.Steps[0].Key.Slot() }

// Size is the number of bytes in the transaction's names and values.
func (t Txn) Size() int {
	size := 0
	for _, step := range t.Steps {
		size += len(step.Key.Name) + len(step.Put)
	}
	return size
}

// Max returns the higher of each pair of epochs.
func (watermark Fence) Max(other Fence) Fence {
	return Fence{
		max(watermark.Packs, other.Packs), max(watermark.Lines, other.Lines), max(watermark.Names, other.Names),
		max(watermark.Clock, other.Clock), max(watermark.Tags, other.Tags), max(watermark.Rows, other.Rows),
		max(watermark.Policy, other.Policy),
	}
}

// Highest returns the highest of the epochs.
func (watermark Fence) Highest() cluster.Epoch {
	return max(watermark.Packs, watermark.Lines, watermark.Names, watermark.Clock, watermark.Tags, watermark.Rows)
}

// Compare orders keys by kind, repository and name.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Kind, other.Kind), cmp.Compare(k.Repo, other.Repo), cmp.Compare(k.Name, other.Name))
}

// Contains reports whether the key is in the range.
func (r Range) Contains(k Key) bool {
	return k.Kind == r.Kind && k.Repo == r.Repo && strings.HasPrefix(k.Name, r.Prefix) && k.Name > r.After &&
		(r.Except == nil || !r.Except.Contains(k.Name))
}

// Head returns the entry with its value cut to n bytes, or whole if n is zero.
func (e Entry) Head(n int) Entry {
	if n > 0 && len(e.Value) > n {
		e.Value = e.Value[:n:n]
	}
	return e
}

// Answer returns what the query asks to see of its key's entry.
func (q Query) Answer(e Entry) Entry {
	if e.Version == q.Known {
		e.Value = nil
	}
	return e.Head(q.HeadBytes)
}

// MaxBelowBytes is the size of names and values past which a Result takes no more keys (I7).
const MaxBelowBytes = 1 << 20

// Range returns the keys that a query with Below asks for.
func (q Query) Range() Range {
	return Range{Kind: q.Key.Kind, Repo: q.Key.Repo, Prefix: q.Key.Name, After: q.After}
}

// Collect answers a query with Below, from the entries of its range in name order.
func (q Query) Collect(entries iter.Seq2[Entry, error]) (below []Entry, more bool, _ error) {
	size := 0
	for e, err := range entries {
		if err != nil {
			return nil, false, err
		}
		if len(below) == q.Below || size >= MaxBelowBytes {
			return below, true, nil
		}
		e = e.Head(q.HeadBytes)
		below, size = append(below, e), size+len(e.Key.Name)+len(e.Value)
	}
	return below, false, nil
}

// Attaches reports whether an Attacher is to be asked about the query's answer.
func (q Query) Attaches(answer Entry) bool { return q.Attach != "" && len(answer.Value) > 0 }
