//go:build !linux

package dev

import "syscall"

func stopsWithParent() *syscall.SysProcAttr { return nil }
