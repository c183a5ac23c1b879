// Command delay stands between the nodes of a cluster on one machine, and gives every link a longer
// round trip. scripts/distant starts it.
//
//	delay ROUND_TRIP FRONT=BEHIND...
//	delay ROUND_TRIP DEVICE             for the packets of a TUN device: see packets_linux.go
//
// It relays each front address to the address behind it, at first as fast as it can. SIGUSR1 turns the
// delay on, and SIGUSR2 turns it off. It says how late it was on average when the delay ends, since on
// a busy machine a link is slower than it was asked to be.
package main

import (
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 3 {
		log.Fatal("usage: delay ROUND_TRIP FRONT=BEHIND...")
	}
	roundTrip, err := time.ParseDuration(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)

	var p proxy
	for _, pair := range os.Args[2:] {
		front, behind, isPair := strings.Cut(pair, "=")
		if !isPair {
			go func() { log.Fatal(p.reflect(pair)) }()
			continue
		}
		listener, err := net.Listen("tcp", front)
		if err != nil {
			log.Fatal(err)
		}
		go func() { log.Fatal(p.serve(listener, behind)) }()
	}
	for s := range signals {
		if s == syscall.SIGUSR1 {
			p.setRoundTrip(roundTrip)
			continue
		}
		fmt.Printf("the proxy added %.1f ms to a round trip, and carried %d bytes\n", p.meanRoundTrip().Seconds()*1000, p.bytes.Load())
		p.setRoundTrip(0)
	}
}
