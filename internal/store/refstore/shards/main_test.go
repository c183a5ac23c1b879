package shards_test

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// TestMain bounds the tests that run at once. Each has several etcd servers, and under the race detector
// a process with many more starves their elections, however many cores it has.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), 8)))
	m.Run()
}
