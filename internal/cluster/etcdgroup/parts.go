package etcdgroup

import (
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/support/cores"
)

// A member reads all of its database before it serves (I8). So that this takes little longer as that grows, it reads parts side by side.

// historyParts is many more than there are readers, since some revisions have hundreds of rows and most have none left.
const historyParts = 128

// readers leaves half the cores to requests.
var readers = min(max(cores.Count/2, 1), 16)

// partsBefore returns the revisions at which the parts of a history begin, and then the one at which it ends.
func partsBefore(end int64) (bounds []int64) {
	for from := int64(0); from < end; from += end/historyParts + 1 {
		bounds = append(bounds, from)
	}
	return append(bounds, end)
}

// readParts returns, in order, what read makes of each stretch between two bounds.
func readParts[B, T any](bounds []B, read func(from, to B) (T, error)) ([]T, error) {
	parts := make([]T, len(bounds)-1)
	var reading errgroup.Group
	reading.SetLimit(readers)
	for i := range parts {
		reading.Go(func() error {
			return withoutFaults(func() (err error) { parts[i], err = read(bounds[i], bounds[i+1]); return err })
		})
	}
	return parts, reading.Wait()
}
