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
			reading := sshAllowance(func() { client.Close() })
			stop := vigil{setDeadline: reading.setDeadline, ping: func() error {
				if time.Since(start) > alive {
					return io.EOF
				}
				return nil
			}}.start()
			defer stop()
			_, err := (&pacedReader{allowance: reading, r: silent}).Read(make([]byte, 1))
			if waited := time.Since(start); waited != min(alive, passLife)+sshStallLimit {
				t.Errorf("a client that answered for %v was dropped after %v: %v", alive, waited, err)
			}
		})
	}
}
