//go:build !amd64 || purego

package gunzip

import "hash/crc32"

func checksum(data, _ []byte) uint32 { return crc32.ChecksumIEEE(data) }
