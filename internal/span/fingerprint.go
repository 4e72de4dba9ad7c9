package span

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Fingerprint is 80 bits that are equal for a span or a profile and its duplicates. It is stored, so it must never change.
type Fingerprint struct {
	Hash  uint64 // all that releases up to 2416ff7 stored
	Check uint16
}

// Fingerprint must be taken before a bad clock is corrected. content is the span's Batch.Content.
func (s *Skeleton) Fingerprint(trace TraceID, content uint64) Fingerprint {
	switch {
	case !s.LacksIDs(trace):
		return s.FingerprintByIDs(trace)
	case content == 0: // it is from a frame that 732badbd or an earlier release wrote
		return s.FingerprintByOperation(trace)
	}
	return s.hash(trace, content)
}

// FingerprintByOperation is what 2416ff7 and 732badbd stored for a span without ids. Different spans can share it.
func (s *Skeleton) FingerprintByOperation(trace TraceID) Fingerprint {
	return s.hash(trace, s.Op+uint64(s.Status))
}

// LacksIDs reports whether the span has no id, or its trace has none.
func (s *Skeleton) LacksIDs(trace TraceID) bool { return s.ID == 0 || trace == (TraceID{}) }

// FingerprintByIDs is the fingerprint of a span that has ids. The first release gave it to all.
func (s *Skeleton) FingerprintByIDs(trace TraceID) Fingerprint { return s.hash(trace, 0) }

func (s *Skeleton) hash(trace TraceID, seed uint64) Fingerprint {
	var b [49]byte
	copy(b[:], trace[:])
	binary.LittleEndian.PutUint64(b[16:], s.ID)
	binary.LittleEndian.PutUint64(b[24:], uint64(s.Start))
	binary.LittleEndian.PutUint64(b[32:], uint64(s.End))
	binary.LittleEndian.PutUint64(b[40:], s.Service)
	b[48] = byte(s.Kind)
	return Fingerprint{xxh3.HashSeed(b[:], seed), uint16(xxh3.HashSeed(b[:], ^seed))}
}
