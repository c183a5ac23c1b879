//go:build linux

package faults_test

import (
	"cmp"
	"os"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/faults"
	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
	"coppice.dev/coppice/test/lyingbucket"
	"coppice.dev/coppice/test/seaweed"
)

// The short run shares two cores with the race detector and other tests. So its load is light, its
// timeout is long, and it leaves out the faults that need root or that allow no push to fail.
func TestPromisesHoldOnThreeNodes(t *testing.T) {
	check(t, faults.Config{
		Cluster: rig.Config{Nodes: 3, Replicas: 3, Env: []string{faults.TinyLimits}},
		Load:    workload.Config{Rate: 20, TrunkRate: 2, LogRate: 1, Users: 200, Stock: 2},
		Faults: []string{
			"kill", "pause", "isolate", "lost-replies", "cut-and-wipe", "amnesia", "blackout", "wrong-node", "no-peers", "forbid",
		},
		Seed: 1, Grace: time.Second, ReplaceAfter: time.Hour, Timeout: 3 * time.Minute,
	})
}

// TestEveryFault is `make faults`: each fault once, in each configuration.
func TestEveryFault(t *testing.T) {
	seed, err := strconv.ParseUint(os.Getenv("COPPICE_FAULT_SEED"), 10, 64)
	if err != nil {
		t.Skip("run `make faults`")
	}
	// The checker shares its cores with the nodes, and a quarter of its time went in collecting its graph of objects.
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	var played bool
	defer func() {
		if !played {
			t.Error("no configuration has that name")
		}
	}()
	disasters := []string{"recover", "recover-behind", "recover-wiped", "recover-majority", "resume", "resume-wiped", "mend"}
	for _, c := range []struct {
		name            string
		nodes, replicas int
		// usualLimits is for a few, since tiny limits leave the paths for small inputs less trodden.
		usualLimits, oneZone, ownHosts, trustDisks, bucket, liar, allStories, fleet, usualGrace, cache bool

		format       object.Format
		logRate      float64
		only         []string
		replaceAfter time.Duration
		// light is for those that look for losses rather than delays. They have a quarter of the load, and thrice the time.
		light bool
	}{
		{name: "three", nodes: 3, replicas: 3},
		{name: "usual-limits", nodes: 3, replicas: 3, usualLimits: true},
		{name: "nine", nodes: 9, replicas: 3},
		{name: "twenty-four", nodes: 24, replicas: 3, logRate: 20, usualLimits: true},
		{name: "six-machines", nodes: 6, replicas: 3, ownHosts: true, usualLimits: true},
		{name: "five-replicas", nodes: 5, replicas: 5},
		{name: "trust-disks", nodes: 3, replicas: 3, trustDisks: true},
		{name: "bucket", nodes: 3, replicas: 3, bucket: true},
		{name: "lying-bucket", nodes: 3, replicas: 3, bucket: true, liar: true, only: []string{
			"bucket-drop", "bucket-flip", "bucket-cut", "bucket-hang", "bucket-slow", "bucket-refuse", "wrong-flags", "blackout",
		}},
		{name: "one-zone", nodes: 3, replicas: 3, oneZone: true, only: []string{"wrong-zone", "wipe-in-turn"}},
		{name: "outages", nodes: 9, replicas: 3, only: []string{"outages", "resume", "resume-wiped"}, replaceAfter: time.Hour},
		{name: "disasters", nodes: 3, replicas: 3, only: disasters, replaceAfter: time.Hour, light: true},
		{name: "disasters-six", nodes: 6, replicas: 3, only: disasters, replaceAfter: time.Hour, light: true},
		{name: "disasters-grace", nodes: 6, replicas: 3, replaceAfter: time.Hour, light: true, usualGrace: true, only: []string{
			"recover-behind", "recover-wiped", "mend",
		}},
		{name: "wear", nodes: 6, replicas: 3, light: true, only: []string{
			"flipped-rows", "flipped-rows", "flipped-rows", "short-packs", "short-packs", "flap", "wipe-beside-slow",
		}},
		{name: "misleading", nodes: 6, replicas: 3, light: true, replaceAfter: 15 * time.Second, only: []string{
			"failed-starts", "failed-starts", "long-cut", "long-cut", "long-pause", "zone-returns",
		}},
		{name: "cramped", nodes: 3, replicas: 3, light: true, only: []string{"cramp"}},
		{name: "rot", nodes: 3, replicas: 3, light: true, only: []string{"rot"}},
		{name: "fleet", nodes: 6, replicas: 3, fleet: true, light: true, only: []string{
			"kill", "pause", "stutter", "isolate", "lost-replies", "cut-and-wipe", "amnesia", "blackout", "resize-crash",
		}},
		{name: "cached", nodes: 3, replicas: 3, cache: true, light: true, only: []string{
			"cache-kill", "cache-pause", "cache-resets", "cache-cut", "cache-rot", "cache-empty", "kill", "isolate", "pause", "forbid",
		}},
		{name: "both-formats", nodes: 6, replicas: 3, format: object.SHA256, light: true, only: []string{
			"kill", "pause", "isolate", "lost-replies", "cut-and-wipe", "amnesia", "blackout", "resize-crash",
		}},
		{name: "both-formats-disasters", nodes: 3, replicas: 3, format: object.SHA256, only: disasters, replaceAfter: time.Hour, light: true},
		{name: "stories", nodes: 6, replicas: 3, allStories: true, only: []string{
			"forbid", "pause", "mute", "deaf", "kill", "amnesia", "unreachable", "lost-replies", "majority",
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			played = true
			config := faults.Config{
				Cluster: rig.Config{Nodes: c.nodes, Replicas: c.replicas, OneZone: c.oneZone, OwnHosts: c.ownHosts, Disks: os.Geteuid() == 0},
				Load:    faults.UsualLoad, TrustDisks: c.trustDisks, UsualGrace: c.usualGrace,
				Faults: c.only, ReplaceAfter: cmp.Or(c.replaceAfter, 30*time.Second),
				Seed: seed, Grace: 2 * time.Second, Timeout: 30 * time.Second,
			}
			config.Load.LogRate = cmp.Or(c.logRate, config.Load.LogRate)
			config.Load.AllStories, config.Fleet, config.Cache = c.allStories, c.fleet, c.cache
			config.Load.Format = c.format
			if c.light {
				config.Load.Rate, config.Load.TrunkRate, config.Load.LogRate, config.Load.Stock = 40, 4, 2, 2
				config.Timeout = 90 * time.Second
			}
			if !c.usualLimits {
				config.Cluster.Env = []string{faults.TinyLimits}
			}
			if c.bucket {
				config.Bucket = seaweed.StartReplicated(t)
			}
			if c.liar {
				config.Liar = lyingbucket.Start(t, config.Bucket.Endpoint)
			}
			check(t, config)
			if !c.bucket {
				return
			}
			all := &s3.ListObjectsV2Input{Bucket: aws.String(seaweed.Bucket)}
			objects, err := config.Bucket.Client().ListObjectsV2(t.Context(), all)
			if err != nil || len(objects.Contents) == 0 {
				t.Errorf("the run proves nothing of the bucket, which is empty (%v)", err)
			}
		})
	}
}

// check makes a run, and keeps its record and logs if it fails.
func check(t *testing.T, config faults.Config) {
	binary, err := devcluster.Binary()
	dir, dirErr := os.MkdirTemp("", "faults-")
	if err := cmp.Or(err, dirErr); err != nil {
		t.Fatal(err)
	}
	config.Cluster.Binary, config.Cluster.Dir, config.Cluster.Port = binary, dir, devcluster.ReservePorts(t)
	config.Out = t.Output()
	violations, err := faults.Run(t.Context(), config)
	if err != nil || len(violations) > 0 {
		t.Fatalf("%d violations, error %v; the record and the logs are in %s", len(violations), err, dir)
	}
	os.RemoveAll(dir)
}
