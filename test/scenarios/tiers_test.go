package scenarios

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/seaweed"
)

// TestLongTiers puts the same traffic on each way of keeping packs, and logs what it cost. The CPU
// includes SeaweedFS's. The grace period is short, so that packs age within the run.
func TestLongTiers(t *testing.T) {
	long(t)
	for _, tiers := range []string{"Nodes", "NodesAndBucket"} {
		t.Run(tiers, func(t *testing.T) {
			flags, pids := []string{"--grace=10s"}, []int{}
			if tiers != "Nodes" {
				e := seaweed.StartReplicated(t)
				flags = append(flags, "--bucket="+e.Address())
				for _, p := range slices.Concat(e.Masters, e.Volumes, []*seaweed.Process{e.Filer, e.Gateway}) {
					pids = append(pids, p.PID())
				}
			}
			cluster, c := devcluster.Start(t, flags...), bench.Defaults()
			c.Target = targetOf(t, cluster)
			c.PIDs = append(c.PIDs, pids...)
			c.Warmup, c.Duration, c.Users, c.Rate, c.Fetches = 15*time.Second, 30*time.Second, 2000, 300, 1
			if err := bench.Populate(t.Context(), c, bench.Population{Branches: 2000}); err != nil {
				t.Fatal(err)
			}
			result, err := bench.Run(t.Context(), c)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%v\nbucket requests, for about %.0f pushes: %v",
				result, c.Rate*(c.Warmup+c.Duration).Seconds(), bucketRequests(t, cluster))
		})
	}
}

func bucketRequests(t *testing.T, cluster *devcluster.Cluster) map[string]float64 {
	counter := regexp.MustCompile(`coppice_bucket_requests_total\{operation="(\w+)"\} (\S+)`)
	requests := map[string]float64{}
	for _, n := range cluster.Nodes {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/metrics", nil)
		req.Header.Set("Authorization", "Bearer "+cluster.Token)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		metrics, _ := io.ReadAll(resp.Body)
		for _, match := range counter.FindAllStringSubmatch(string(metrics), -1) {
			count, _ := strconv.ParseFloat(match[2], 64)
			requests[match[1]] += count
		}
	}
	return requests
}
