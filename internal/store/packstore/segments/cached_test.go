package segments

import (
	"testing"
	"time"
)

func TestOnlyWhatIsBothOldAndFarBehindLeavesThePageCache(t *testing.T) {
	const writes, writeBytes = 10_000, runBytes / 4
	for gap, want := range map[time.Duration]int64{
		time.Hour: cachedRuns * runBytes, cachedFor / 2000: 2000 * writeBytes, time.Microsecond: writes * writeBytes,
	} {
		var c cached
		var dropped int64
		for i := range int64(writes) {
			for _, old := range c.add(run{Place{1, i * writeBytes}, writeBytes, time.Unix(0, i*int64(gap))}) {
				if old.from.Offset != dropped {
					t.Fatalf("after %d bytes it dropped %+v", dropped, old)
				}
				dropped += old.bytes
			}
		}
		if kept := writes*writeBytes - dropped; kept < want || kept > want+2*runBytes {
			t.Errorf("with a write every %v it kept %d bytes, and not %d", gap, kept, want)
		}
	}
}
