package space

import (
	"errors"
	"syscall"
	"time"
)

const retryEvery = 100 * time.Millisecond

// RanOut reports whether a call failed for want of room, on the disk or under a quota.
func RanOut(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Await repeats a write until it has room. It is for libraries that end the process if a write fails, and to which a full
// disk is then only a slow one. It calls waiting before its first pause.
//
// It is not for an fsync, of which a second can wrongly succeed.
func Await[T any](waiting func(error), write func() (T, error)) (T, error) {
	result, err := write()
	if RanOut(err) {
		waiting(err)
	}
	for RanOut(err) {
		time.Sleep(retryEvery)
		result, err = write()
	}
	return result, err
}
