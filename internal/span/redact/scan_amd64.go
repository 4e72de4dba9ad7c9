//go:build !purego

package redact

import "golang.org/x/sys/cpu"

var canScan = cpu.X86.HasAVX2

// scanWhole is scan for as many blocks as s has with three bytes to spare. If it stops at none, it returns where they end.
//
//go:noescape
func scanWhole(s string, halves *gramHalves, first bool) (block int, starts uint32, classes uint8)
