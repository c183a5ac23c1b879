// Package acks spares TCP the packets that carry only an acknowledgement.
//
// Linux holds one back for up to 40 ms, in the hope that it can ride on an answer or cover more data. But it does so only on
// a connection that has lately answered in time, and otherwise sends one at every read. Where the network is a tunnel on
// the same cores, a packet costs as much as a small request. See journal/wake-ups.md.
package acks

import "time"

// Patience is a little less than how long the kernel holds an acknowledgement back.
const Patience = 30 * time.Millisecond
