package rpc

import dto "github.com/prometheus/client_model/go"

const MaxPeers = maxPeers

// PassForOlder makes the next identity that is assumed look like that of a release with another format.
func (c *Credentials) PassForOlder() { c.serial = olderSerial }

// Connections counts those that all Clients of the process have open.
func Connections() int {
	var m dto.Metric
	connections.Write(&m)
	return int(m.GetGauge().GetValue())
}
