//go:build !linux || race

package node

func useHugePages(int64) {}
