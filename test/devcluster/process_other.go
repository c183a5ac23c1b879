//go:build !linux

package devcluster

import (
	"os/exec"
	"syscall"
)

// endWithParent does nothing: only Linux can tie a child's life to its parent's.
func endWithParent(*syscall.SysProcAttr) {}

// usableCores returns none, so that there are no leases: only Linux can keep a process to its cores.
func usableCores() []int { return nil }

func startOn(_ []int, cmd *exec.Cmd) error { return cmd.Start() }
