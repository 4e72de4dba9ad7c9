//go:build !amd64 || purego

package redact

var canSift = false

func sift(*sieve, string, int, []uint64) { panic("this processor has no sieve") }
