//go:build !amd64 || purego

package redact

var canScan = false

func scanWhole(string, *gramHalves, bool) (block int, starts uint32, classes uint8) {
	panic("redact: scan needs canScan")
}
