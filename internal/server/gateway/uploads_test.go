package gateway_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

func TestNoMoreUploadsBeginThanHaveMemoryToFinish(t *testing.T) {
	budget.Memory.Allow(budget.Memory.Bytes() + 16<<20)
	defer budget.Memory.Allow(0)
	onSite(t, func(t *testing.T, s *site) {
		var pushes sync.WaitGroup
		for i := range 20 {
			noise := make([]byte, 1200<<10)
			rand.Read(noise)
			body := s.pushOf(fmt.Sprint("refs/heads/slow-", i), object.ID{}, string(noise))
			in, out := io.Pipe()
			pushes.Go(func() {
				for part := range slices.Chunk(body, 100<<10) {
					time.Sleep(100 * time.Millisecond)
					out.Write(part)
				}
				out.Close()
			})
			pushes.Go(func() {
				defer in.Close()
				if outcome := s.push(fmt.Sprint("agent", i), s.writer, in); outcome != "ok" {
					t.Error(outcome)
				}
			})
		}
		pushes.Wait()
	})
}
