package dedup

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/span"
)

// Digests is a list of requests' digests, packed to be sent from a shard to the leader.
// The leader makes one file of all that a window's shards have read, in the format of a fingerprint file.
type Digests []byte

const packedDigest = 8 + 2 + 4

// Len is the number of digests.
func (d Digests) Len() int { return len(d) / packedDigest }

// First returns at most n of d.
func (d Digests) First(n int) Digests { return d[:min(n, d.Len())*packedDigest] }

// Add returns d with one more digest, given as the SpanKey of its end and its hash.
func (d Digests) Add(k Key) Digests {
	d = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(d, k.fingerprint.Hash), k.fingerprint.Check)
	return binary.LittleEndian.AppendUint32(d, uint32(k.tick))
}

// EncodeDigests returns the file of some lists, which must not all be empty, and a File that names it.
func EncodeDigests(name string, lists ...Digests) ([]byte, File) {
	s := new(set)
	for _, d := range lists {
		for b := range slices.Chunk(d.First(d.Len()), packedDigest) {
			fp := span.Fingerprint{Hash: binary.LittleEndian.Uint64(b), Check: binary.LittleEndian.Uint16(b[8:])}
			s.append(SpanKey(Tick(binary.LittleEndian.Uint32(b[10:])).End()-1, fp))
		}
	}
	d := newDraft(nil)
	d.addRun(s, new(filters))
	content, file := d.seal(0).Encode(name)
	data, _ := content.Bytes() // which is in memory
	return data, file
}

// MayHoldEnd reports whether the file may have the digest of a request with that end.
func (f *File) MayHoldEnd(end int64) bool { return f.MayHold(SpanKey(end, span.Fingerprint{})) }
