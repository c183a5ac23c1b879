package cache

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/service/recipe"
)

func TestAPartThatGoesUnusedIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := openDisk(t.TempDir(), 1<<20)
		used, unused := recipe.Key{1}, recipe.Key{2}
		d.put(used, used.Seal(nil))
		d.put(unused, unused.Seal(nil))
		go d.keepExpiring(t.Context())
		time.Sleep(unusedLife / 2)
		d.has(used)
		time.Sleep(unusedLife/2 + 2*useGrain)
		if _, err := os.Stat(d.path(unused)); err == nil || d.get(recipe.Part{Key: used}) == nil {
			t.Errorf("the wrong parts are left: %v", err)
		}
	})
}

func TestASpoolKeepsItsOrderWithOrWithoutItsFile(t *testing.T) {
	for _, dir := range []string{t.TempDir(), os.DevNull} {
		s := newSpool(dir)
		const packets, packetBytes = 100, 50 << 10
		for i := range packets {
			packet := make([]byte, packetBytes)
			packet[packetBytes-1] = byte(i)
			s.push(packet)
		}
		if isSpooled := s.inMemory <= spoolMemoryBytes+packetBytes; isSpooled != (dir != os.DevNull) {
			t.Errorf("in %s, it has %d bytes in memory", dir, s.inMemory)
		}
		for i := range packets {
			if packet, err := s.pop(context.Background()); err != nil || packet[packetBytes-1] != byte(i) {
				t.Fatalf("in %s, packet %d is wrong: %v", dir, i, err)
			}
		}
		s.close()
	}
}
