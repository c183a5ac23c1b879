//go:build !linux

package main

import "errors"

func (*proxy) reflect(string) error { return errors.New("only Linux can delay packets") }
