package seaweed

import "syscall"

// endWithParent stops a server even when the test dies without cleaning up, as on a timeout.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
