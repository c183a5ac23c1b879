// Command prebuild builds the large programs that tests would otherwise build on first use, when the compiler
// would take every core from the clusters of other tests. Run it with -race if the tests will be.
package main

import (
	"log"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/seaweed"
)

func main() {
	var builds errgroup.Group
	for _, build := range []func() (string, error){devcluster.Binary, devcluster.NewerBinary, seaweed.Binary} {
		builds.Go(func() error {
			_, err := build()
			return err
		})
	}
	for _, commit := range []string{devcluster.Release1, devcluster.Release2, devcluster.Release3, devcluster.Release4, devcluster.Release5} {
		builds.Go(func() error {
			_, err := devcluster.ReleaseBinary(commit)
			return err
		})
	}
	if err := builds.Wait(); err != nil {
		log.Fatal(err)
	}
}
