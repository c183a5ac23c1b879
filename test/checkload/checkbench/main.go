// Checkbench measures a queue with checks, on the cluster of a cluster.json. See `scripts/bench checks`.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"coppice.dev/coppice/test/checkload"
)

func main() {
	var load checkload.Load
	manifest := flag.String("cluster", ".coppice/cluster.json", "the cluster's `file`")
	flag.DurationVar(&load.Check, "minute", 6*time.Second, "how long a check takes, and so what counts as a minute")
	rate := flag.Int("rate", 430, "changes a minute")
	minutes := flag.Int("minutes", 15, "for how long changes come")
	flag.Float64Var(&load.Failing, "failing", 0.02, "the fraction of changes that fail")
	flag.Float64Var(&load.Flaky, "flaky", 0.01, "the fraction of runs that fail for no reason")
	flag.Parse()
	load.Changes, load.Gap = *rate**minutes, load.Check/time.Duration(*rate)

	var cluster struct {
		Token string
		Nodes []struct{ URL string }
	}
	text, err := os.ReadFile(*manifest)
	must(err)
	must(json.Unmarshal(text, &cluster))
	load.Token = cluster.Token
	load.Node = func() string { return cluster.Nodes[rand.N(len(cluster.Nodes))].URL }
	load.Dir, err = os.MkdirTemp(filepath.Dir(*manifest), "ci")
	must(err)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(2**minutes+10)*load.Check)
	defer cancel()
	r, err := load.Run(ctx)
	must(err)
	fmt.Printf("With a minute of %v, %d changes landed and %d were dropped. They waited %.1f minutes at the median, and %.1f at worst.\n",
		load.Check, r.Landed, r.Dropped, r.MedianWait, r.WorstWait)
	fmt.Printf("%.0f landings a minute, at %.2f runs each\n", r.Rate, float64(r.Runs)/float64(r.Landed))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
