package dev

import "syscall"

// stopsWithParent keeps a node from outliving a supervisor that was killed outright.
func stopsWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} }
