package attacks

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/test/devcluster"
)

const (
	phase        = 10 * time.Second
	maxNodeBytes = 2 << 30
	// The nodes count as idle once they use less than idleCores between them for an idleWindow.
	idleCores, idleWindow = 0.75, 200 * time.Millisecond
)

// BenchmarkAttacks measures a bystander alone and then beside each attack, on a fresh cluster each time.
func BenchmarkAttacks(b *testing.B) {
	for _, a := range slices.Concat(attacks, longAttacks) {
		b.Run(a.name, func(b *testing.B) {
			c := devcluster.Start(b)
			bystander, launch := a.stage(b, c, fullScale)
			p99 := func() float64 {
				end := time.Now().Add(phase)
				waits := bystander.run(func(int) bool { return time.Now().After(end) })
				if len(waits) == 0 {
					b.Error("the bystander completed no push")
					return 0
				}
				return waits[len(waits)*99/100].Seconds() * 1000
			}
			awaitIdle(c)
			quiet := p99()

			ctx, leave := context.WithCancel(b.Context())
			defer leave()
			attacked := make(chan float64, 1)
			go func() {
				defer leave()
				attacked <- p99()
			}()
			go func() {
				for wait.For(ctx, idleWindow) {
					if _, peak := usage(c); peak > maxNodeBytes {
						b.Errorf("a node has %d MiB", peak>>20)
						leave() // before it takes the machine
					}
				}
			}()
			launch(ctx, new(atomic.Int64))
			b.ReportMetric(awaitIdle(c).Seconds(), "s-to-stop")
			b.ReportMetric(quiet, "ms-p99-quiet")
			b.ReportMetric(<-attacked, "ms-p99-attacked")
			_, peak := usage(c)
			b.ReportMetric(float64(peak>>20), "MiB-peak")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// awaitIdle returns how long the nodes stayed busy, up to a minute.
func awaitIdle(c *devcluster.Cluster) time.Duration {
	for began := time.Now(); ; {
		busy := time.Since(began)
		before, _ := usage(c)
		time.Sleep(idleWindow)
		if after, _ := usage(c); after-before < idleCores*idleWindow.Seconds() || busy > time.Minute {
			return busy
		}
	}
}

// usage returns the CPU time of all the nodes, and the most memory that any has had.
func usage(c *devcluster.Cluster) (seconds float64, peakBytes uint64) {
	for _, node := range c.Nodes {
		process, _ := procfs.NewProc(node.PID) // A node that has died fails the bystander.
		stat, _ := process.Stat()
		status, _ := process.NewStatus()
		seconds, peakBytes = seconds+stat.CPUTime(), max(peakBytes, status.VmHWM)
	}
	return seconds, peakBytes
}

// metric sums one that has no labels over the nodes.
func (s *site) metric(name string) (sum float64) {
	for _, node := range s.cluster.Nodes {
		request, _ := http.NewRequest(http.MethodGet, node.URL+"/metrics", nil)
		request.Header.Set("Authorization", "Bearer "+s.cluster.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			s.Fatal(err)
		}
		page, _ := io.ReadAll(response.Body)
		response.Body.Close()
		_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
		text, _, _ := strings.Cut(rest, "\n")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			s.Fatalf("%s: %v", name, err)
		}
		sum += value
	}
	return sum
}

func (s *site) epoch() float64 {
	var status struct{ Epoch *float64 }
	if err := json.Unmarshal([]byte(s.admin("status", "--json")), &status); err != nil || status.Epoch == nil {
		s.Fatalf("status has no epoch: %v", err)
	}
	return *status.Epoch
}
