package etcdgroup

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

const (
	// minFreeBytes is the room below which a member steps out, while it can still hand over and close its files.
	minFreeBytes = 3 * walSegmentBytes
	// Below lastFreeBytes, one that its group cannot do without gives back the room of its log's next file, and lives on that.
	lastFreeBytes = 4 << 20
	// plentyBytes is the least from which it takes that room again.
	plentyBytes = minFreeBytes + walSegmentBytes
	// minStartBytes is the least on which a member that is needed starts.
	minStartBytes = 4 * startBytes
	// newMemberBytes is what a member takes as it starts: two files of its log, and a database.
	newMemberBytes = 2*walSegmentBytes + 4<<20
)

var errDiskFull = errors.New("the disk is full")

func (h *Host) checkRoom() error { return h.checkFree(minFreeBytes) }

func (h *Host) checkFree(bytes uint64) error {
	free, err := h.free()
	if err == nil && free < bytes {
		return errDiskFull
	}
	return err
}

func (h *Host) free() (bytes uint64, _ error) {
	var fs syscall.Statfs_t
	if err := syscall.Statfs(h.dir, &fs); err != nil {
		return 0, fmt.Errorf("measuring free space: %w", err)
	}
	bytes = fs.Bavail * uint64(fs.Bsize)
	return bytes - min(bytes, h.withheldBytes.Load()), nil
}

// RoomForMembers returns how many new members the disk could take, with none having to step out.
func (h *Host) RoomForMembers() int {
	free, _ := h.free() // A disk that cannot be measured has none.
	return int((free - min(free, minFreeBytes)) / newMemberBytes)
}

// affordsSpare reports whether the next file of a log should have its room, given whether it has.
func (h *Host) affordsSpare(allocated bool) bool {
	if allocated {
		return h.checkFree(lastFreeBytes) == nil
	}
	return h.checkFree(plentyBytes) == nil
}

// leaveFullDisk has the member step out. Disks tend to fill together, and it takes a quorum to read or to delete, so one
// that is needed stays until a write finds no room.
func (m *Member) leaveFullDisk(ctx context.Context, e *engine) {
	for e.dozer.beat(ctx, maintainEvery) {
		e.spare.review()
		full := m.host.checkRoom()
		if full == nil {
			continue
		}
		if spared, _ := m.tryToRetire(ctx, e); spared {
			m.interrupt(full)
			return
		}
	}
}

// checkRoomToStart fails if leaveFullDisk would at once stop the member again.
func (m *Member) checkRoomToStart(ctx context.Context) error {
	full := m.host.checkFree(minFreeBytes + m.freedBytes() + m.host.freedBytesBefore(m.group))
	if full == nil || m.host.checkFree(minStartBytes) != nil {
		return full
	}
	if reports, _ := m.decide(ctx, m.host.client); reports.Leader() == "" && !reports[m.host.addr].empty() {
		return nil
	}
	return full
}

// freedBytes is the room that a member gave up by stepping out, and will take again: the next file of its log.
func (m *Member) freedBytes() uint64 {
	if m.steppedOut.Load() && m.engine.Load() == nil {
		return walSegmentBytes
	}
	return 0
}

// freedBytesBefore is the room that the members of lower groups will take again. Members come back in that order, or all
// would count on the same room.
func (h *Host) freedBytesBefore(g Group) (bytes uint64) {
	for _, m := range h.Members() {
		if m.group < g {
			bytes += m.freedBytes()
		}
	}
	return bytes
}
