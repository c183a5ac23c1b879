//go:build !linux && !darwin

package silence

import "errors"

func unsentBytes(int) (int, error) { return 0, errors.ErrUnsupported }
