package net

import "context"

// SimDial and SimListen take the place of the kernel's network, unless they are nil.
var (
	SimDial   func(ctx context.Context, address string) (Conn, error)
	SimListen func(address string) (Listener, error)
)
