package index_test

import (
	"flag"
	"testing"
)

// TestMain runs few clusters at once. Under the race detector, dozens in one process stall each other past a call's timeout.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	m.Run()
}
