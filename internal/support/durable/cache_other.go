//go:build !linux

package durable

import "os"

func dropCache(*os.File) {}
