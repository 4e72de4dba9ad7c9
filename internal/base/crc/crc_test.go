package crc

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestTheChecksumsAreTheLibrarys(t *testing.T) {
	data := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	for p, table := range map[*Polynomial]*crc32.Table{IEEE: crc32.IEEETable, Castagnoli: crc32.MakeTable(crc32.Castagnoli)} {
		for from := range len(data) + 1 {
			for _, start := range []uint32{0, 1<<32 - 1, uint32(from) * 0x9e3779b9} {
				if got, want := p.Update(start, data[from:]), crc32.Update(start, table, data[from:]); got != want {
					t.Fatalf("%d bytes after %x give %x, want %x", len(data)-from, start, got, want)
				}
			}
		}
	}
}

// BenchmarkCastagnoli sums pieces of a buffer that is in the cache, and of one that is not.
func BenchmarkCastagnoli(b *testing.B) {
	for _, all := range []int{256 << 10, 512 << 20} {
		data := make([]byte, all)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
		for _, size := range []int{1 << 10, 8 << 10, 64 << 10} {
			for name, update := range map[string]func(uint32, []byte) uint32{
				"own": Castagnoli.Update, "library": func(sum uint32, b []byte) uint32 { return crc32.Update(sum, Castagnoli.table, b) },
			} {
				b.Run(fmt.Sprintf("%dK of %dK/%s", size>>10, all>>10, name), func(b *testing.B) {
					b.SetBytes(int64(size))
					for piece := 0; b.Loop(); piece += 997 {
						update(0, data[piece*size%all:][:size])
					}
				})
			}
		}
	}
}
