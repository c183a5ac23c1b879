package syscall

// SimSync takes the place of every sync of a file, unless it is nil. No space is then reserved for files either.
var SimSync func()

// simSyscall reports whether it has taken the place of a call. Others may have pointers to the stack, which must not move.
//
//go:nosplit
func simSyscall(trap uintptr) (err Errno, done bool) {
	switch {
	case SimSync == nil:
	case trap == SYS_FSYNC || trap == SYS_FDATASYNC:
		SimSync()
		return 0, true
	case trap == SYS_SYNC_FILE_RANGE:
		return 0, true
	case trap == SYS_FALLOCATE:
		return EOPNOTSUPP, true
	}
	return 0, false
}
