package devcluster

import "syscall"

// endWithParent stops the child even when the test dies without cleaning up, as on a timeout.
func endWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGTERM }
