package budget

import "context"

// Room is memory that is used again and again while the client is waited for. The budget keeps the most that it has held.
type Room struct{ keptBytes, usedBytes int64 }

// Fit makes room for so many bytes, beside those that have been taken.
func (r *Room) Fit(ctx context.Context, bytes int64) error {
	more := r.usedBytes + bytes - r.keptBytes
	if more <= 0 {
		return nil
	}
	err := Keep(ctx, more)
	if err == nil {
		r.keptBytes += more
	}
	return err
}

// Take is Fit for bytes that stay until they are given back.
func (r *Room) Take(ctx context.Context, bytes int64) error {
	err := r.Fit(ctx, bytes)
	if err == nil {
		r.usedBytes += bytes
	}
	return err
}

// Give undoes a Take.
func (r *Room) Give(bytes int64) { r.usedBytes -= bytes }
