package rpc_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/rpc/rpctest"
)

func cpuUsed() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure reports the CPU that both ends spend on a call with a deadline and an empty reply.
func measure(b *testing.B, call func(context.Context, []byte) error) {
	for _, size := range []int{200, 20 << 10} {
		for _, callers := range []int{1, 32} {
			b.Run(fmt.Sprintf("%dB/%dCallers", size, callers), func(b *testing.B) {
				req, before := make([]byte, size), cpuUsed()
				var begun atomic.Int64
				var running sync.WaitGroup
				for range callers {
					running.Go(func() {
						for begun.Add(1) <= int64(b.N) {
							ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
							if err := call(ctx, req); err != nil {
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

func BenchmarkCall(b *testing.B) {
	client, server, port := pair(b)
	server.Handle("drop", func(context.Context, []byte) ([]byte, error) { return nil, nil })
	measure(b, func(ctx context.Context, req []byte) error {
		_, err := client.Call(ctx, port.Addr, rpc.Method("drop"), req)
		return err
	})
}

type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*v.(*[]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// BenchmarkGRPC gives gRPC every advantage: no protobuf, stream workers and fixed, large windows.
func BenchmarkGRPC(b *testing.B) {
	creds := credentials.NewTLS(rpctest.Credentials(b).TLSConfig())
	server := grpc.NewServer(grpc.Creds(creds), grpc.ForceServerCodecV2(rawCodec{}), grpc.NumStreamWorkers(32),
		grpc.StaticConnWindowSize(16<<20), grpc.StaticStreamWindowSize(4<<20))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Methods: []grpc.MethodDesc{{
		MethodName: "drop",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return new([]byte), decode(new([]byte))
		},
	}}}, nil)
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	go server.Serve(listener)
	defer server.Stop()
	conn, _ := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(creds),
		grpc.WithAuthority(rpc.ServerName), grpc.WithStaticConnWindowSize(16<<20), grpc.WithStaticStreamWindowSize(4<<20))
	defer conn.Close()
	measure(b, func(ctx context.Context, req []byte) error {
		return conn.Invoke(ctx, "/s/drop", &req, new([]byte), grpc.ForceCodecV2(rawCodec{}))
	})
}
