package rpc

import (
	"time"

	dto "github.com/prometheus/client_model/go"
)

const MaxPeers = maxPeers

// Connections counts those that all Clients of the process have open.
func Connections() int {
	var m dto.Metric
	connections.Write(&m)
	return int(m.GetGauge().GetValue())
}

// SetHandshakeTimeout must come before the first call.
func (c *Client) SetHandshakeTimeout(d time.Duration) { c.handshakeTimeout = d }
