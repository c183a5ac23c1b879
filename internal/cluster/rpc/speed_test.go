package rpc_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func cpuUsed() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall reports the CPU that both ends spend on a call with a deadline and an empty reply.
func BenchmarkCall(b *testing.B) {
	client, server, port := pair(b)
	server.Handle("drop", func(context.Context, []byte) ([]byte, error) { return nil, nil })
	for _, size := range []int{200, 20 << 10, 1 << 20} {
		for _, callers := range []int{1, 32} {
			b.Run(fmt.Sprintf("%dB/%dCallers", size, callers), func(b *testing.B) {
				req, before := make([]byte, size), cpuUsed()
				var begun atomic.Int64
				var running sync.WaitGroup
				for range callers {
					running.Go(func() {
						for begun.Add(1) <= int64(b.N) {
							ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
							if _, err := client.Call(ctx, port.Addr, "drop", req); err != nil {
								b.Error(err)
							}
							cancel()
						}
					})
				}
				running.Wait()
				b.ReportMetric(float64(cpuUsed()-before)/1000/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
