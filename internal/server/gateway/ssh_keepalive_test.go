package gateway

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPushOverSSHIsAwaitedWhileItsClientAnswers(t *testing.T) {
	for _, alive := range []time.Duration{0, time.Hour, 2 * passLife} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			silent, client := io.Pipe()
			in := &pacedReader{allowance: sshAllowance(func() { client.Close() }), r: silent}
			stop := sshKeepAlive{allowance: &in.allowance, ping: func() error {
				if time.Since(start) > alive {
					return io.EOF
				}
				return nil
			}}.start()
			defer stop()
			_, err := in.Read(make([]byte, 1))
			if waited := time.Since(start); waited != min(alive, passLife)+sshStallLimit {
				t.Errorf("a client that answered for %v was dropped after %v: %v", alive, waited, err)
			}
		})
	}
}

func TestALongWaitLeavesAPushOverSSHItsWholeAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, client := io.Pipe()
		in := &pacedReader{allowance: sshAllowance(func() { client.Close() }), r: sent}
		for _, at := range []time.Duration{time.Hour, time.Hour + sshStallLimit/2} {
			time.AfterFunc(at, func() { _, _ = client.Write([]byte{0}) })
		}
		stop := sshKeepAlive{allowance: &in.allowance, ping: func() error { return nil }}.start()
		_, first := in.Read(make([]byte, 1))
		stop()
		if _, second := in.Read(make([]byte, 1)); first != nil || second != nil {
			t.Errorf("the reads ended with %v and %v", first, second)
		}
	})
}
