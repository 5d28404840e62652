//go:build !linux

package headroom

func useHugePages() {}
