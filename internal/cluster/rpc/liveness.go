package rpc

import (
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// pingGapPerLink keeps a node to 200 pings a second, until it waits for about a hundred peers.
const pingGapPerLink = 5 * time.Millisecond

// SlackPerQueueing allows for replies that queue several times as long as the median peer's.
const SlackPerQueueing = 4

// adjustSlack has a node ping later, and wait longer for the answer, while it waits for many peers at once or their replies queue.
// That node is in a busy cluster, where pings would outnumber calls, and each peer that is wrongly given up makes more work. c.mu is held.
func (c *Client) adjustSlack() {
	var gap time.Duration
	for _, p := range c.peers {
		if !p.down.Load() && p.idleFor() == 0 {
			gap += pingGapPerLink
		}
	}
	c.slack.Store(int64(min(max(gap-timeouts.Ping, SlackPerQueueing*c.Queueing()), timeouts.Failover)))
}

func (out *outbound) slack() time.Duration { return time.Duration(out.peer.client.slack.Load()) }

// watch runs on a timer: often while an answer is expected, and otherwise to close an idle link.
func (out *outbound) watch() {
	if out.closeIfIdle(out.closeAfter) {
		return
	}
	out.mu.Lock()
	defer out.mu.Unlock()
	out.watching = !out.silentSince.IsZero()
	if !out.watching {
		out.watchdog.Reset(out.closeAfter)
		return
	}
	// A link is dropped only for an unanswered ping, so a pause of our own is not blamed on the peer.
	switch silence, due := time.Since(out.silentSince), out.pingAfter+out.slack(); {
	case silence < due:
		out.watchAfter(due - silence)
		return
	case !out.pinged:
		out.pinged, out.silentSince = true, time.Now().Add(-out.pingAfter)
		out.ping()
	case silence >= out.dropAfter, silence >= out.suspectAfter && out.isForgotten():
		out.link.close(errSilent)
		return
	}
	out.watchAfter(out.pingAfter)
}

// isForgotten reports whether a bulk link's packets go nowhere, as when a firewall has forgotten it. It is given long to answer,
// since it may be slow. But TCP can tell the two apart, and a new connection may work at once.
func (out *outbound) isForgotten() bool {
	return out.class == bulkClass && unacknowledgedFor(out.link.socket.Conn) >= out.suspectAfter
}

// watchAfter rounds up to a beat, so that the links of a node do not each wake it.
func (out *outbound) watchAfter(d time.Duration) {
	out.watchdog.Reset(wait.UntilBeatAfter(d, timeouts.LeaderCheck))
}

// ping asks for a sign of life, if the link is up.
func (out *outbound) ping() {
	if out.connected() {
		pings.Inc()
		if out.class == quickClass {
			out.peer.health.pinged.CompareAndSwap(0, int64(uptime()))
		}
		out.link.offer(frame{kind: framePing, sent: uptime()})
	}
}

// pingAgain sends no ping while its last is on its way. Every node probes a slow peer, whose link may be full already.
func (out *outbound) pingAgain() {
	switch last := out.probed.Load(); {
	case !out.connected():
	case last == 0 || uptime()-time.Duration(last) >= timeouts.Probe:
		out.probed.Store(int64(uptime()))
		out.ping()
	default: // Replies to earlier calls may have come meanwhile, but the ping is still owed.
		out.peer.health.pinged.CompareAndSwap(0, last)
	}
}

// suspect reports whether the peer has been silent for longer than a live one is, and for at least patience.
func (out *outbound) suspect(patience time.Duration) bool {
	out.mu.Lock()
	defer out.mu.Unlock()
	if out.silentSince.IsZero() || out.failed() { // The peer remembers a failure.
		return false
	}
	// A peer is not blamed before it has been pinged, unless it has yet to shake hands.
	asked := out.pinged || !out.dialed()
	return asked && time.Since(out.silentSince) >= max(out.suspectAfter+out.slack(), patience)
}

func (out *outbound) dialed() bool {
	select {
	case <-out.ready:
		return true
	default:
		return false
	}
}

func (out *outbound) connected() bool {
	return out.dialed() && out.dialErr == nil && out.link.dead.Err() == nil
}

func (out *outbound) failed() bool { return out.dialed() && !out.connected() }

func (out *outbound) idleFor() time.Duration {
	busy := !out.failed()
	out.mu.Lock()
	defer out.mu.Unlock()
	awaitsReplies := len(out.waiting) > 0 || !out.silentSince.IsZero()
	if busy && awaitsReplies {
		return 0
	}
	return time.Since(out.used)
}

// closeIfIdle closes a link that has been unused for so long, and reports whether it is now closed.
func (out *outbound) closeIfIdle(after time.Duration) bool {
	if !out.connected() {
		return true
	}
	out.mu.Lock()
	defer out.mu.Unlock()
	if len(out.waiting) > 0 || time.Since(out.used) < after {
		return false
	}
	out.link.close(errIdle)
	return true
}
