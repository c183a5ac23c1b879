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
	empty, _ := openDisk(t.TempDir(), 0)
	for _, dir := range []string{t.TempDir(), os.DevNull} {
		s := newSpool(&disk{dir: dir, most: 1 << 30, files: empty.files})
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

func TestSpoolsAndPartsTogetherStayWithinTheDisk(t *testing.T) {
	const most, packetBytes = 8 << 20, 50 << 10
	d, _ := openDisk(t.TempDir(), most)
	for i := range most / packetBytes {
		d.put(recipe.Key{byte(i)}, make([]byte, packetBytes))
	}
	var rooms []*room
	var spools []*spool
	for range 8 {
		r, recipeBytes := d.reserve()
		s := newSpool(d)
		for range recipeBytes / packetBytes {
			if err := s.push(make([]byte, packetBytes)); err != nil || s.spare > 0 || d.bytes > most {
				t.Fatalf("the disk has %d bytes, and a spool %d of spare memory: %v", d.bytes, s.spare, err)
			}
		}
		rooms, spools = append(rooms, r), append(spools, s)
	}
	for i, s := range spools {
		if s.inFile == 0 {
			t.Errorf("spool %d wrote nothing", i)
		}
		s.close()
		rooms[i].shrinkTo(0)
	}
	if parts := int64(d.files.Len()) * roomFor(packetBytes); d.reserved != 0 || d.bytes != parts {
		t.Errorf("%d bytes are still reserved, and %d counted for %d of parts", d.reserved, d.bytes, parts)
	}
}
