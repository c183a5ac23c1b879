package index_test

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// TestMain runs few clusters at once. Under the race detector, dozens in one process stall each other past a call's timeout.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), 6))); err != nil {
		panic(err)
	}
	m.Run()
}
