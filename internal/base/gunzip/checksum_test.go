package gunzip

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestTheChecksumIsTheLibrarys(t *testing.T) {
	data := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	for from := range len(data) + 1 {
		if got, want := checksum(data[from:], make([]byte, window)), crc32.ChecksumIEEE(data[from:]); got != want {
			t.Fatalf("%d bytes give %x, want %x", len(data)-from, got, want)
		}
	}
}
