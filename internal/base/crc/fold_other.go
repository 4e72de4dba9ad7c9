//go:build !amd64 || purego

package crc

const canFold = false

func fold(*[foldBytes]byte, []byte, *[2]uint64, uint32) { panic("BUG: this build cannot fold") }
