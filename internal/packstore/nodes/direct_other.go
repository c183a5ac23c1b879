//go:build !linux

package nodes

import "errors"

func setDirect(uintptr, bool) error { return errors.ErrUnsupported }
