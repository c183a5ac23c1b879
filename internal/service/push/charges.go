package push

import (
	"context"

	"coppice.dev/coppice/internal/support/budget"
)

// A push keeps about objectBytes for each object that it meets, until it ends. For each that one root adds it keeps
// pendingBytes more, and originBytes if that is copied. They are charged in steps of chargeStepBytes, so a small push pays nothing.
const (
	objectBytes, pendingBytes, originBytes = 120, 72, 224
	chargeStepBytes                        = 256 << 10
)

// chargeObjects holds the memory that the checker has come to need, beyond the pack's planningBytes. A squash of a few hundred
// bytes may copy millions of objects.
func (ch *checker) chargeObjects(ctx context.Context) error {
	unsent := len(ch.known)
	if sent := ch.push.incoming.pack; sent != nil {
		unsent = max(unsent-sent.Len(), 0)
	}
	more := unsent*objectBytes + cap(ch.added)*pendingBytes + ch.copied*originBytes - ch.chargedBytes
	if more < chargeStepBytes {
		return nil
	}
	err := budget.HoldBounded(ctx, more)
	if err == nil {
		ch.chargedBytes += more
	}
	return err
}
