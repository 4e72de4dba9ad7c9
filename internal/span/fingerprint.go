package span

import (
	"encoding/binary"
	"iter"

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
	var b identity
	b.set(trace, s)
	return b.hash(seed)
}

// identity is what a fingerprint hashes.
type identity [49]byte

func (b *identity) set(trace TraceID, s *Skeleton) {
	*(*TraceID)(b[:]) = trace
	binary.LittleEndian.PutUint64(b[16:], s.ID)
	binary.LittleEndian.PutUint64(b[24:], uint64(s.Start))
	binary.LittleEndian.PutUint64(b[32:], uint64(s.End))
	binary.LittleEndian.PutUint64(b[40:], s.Service)
	b[48] = byte(s.Kind)
}

func (b *identity) hash(seed uint64) Fingerprint {
	return Fingerprint{xxh3.HashSeed(b[:], seed), uint16(xxh3.HashSeed(b[:], ^seed))}
}

// Fingerprinter takes the fingerprints of many spans. It writes several identities before it hashes them,
// because a CPU stalls on a load that spans two recent stores.
type Fingerprinter struct{ some [16]identity }

// Each yields the place in the batch of each span of a trace, and its Fingerprint.
func (f *Fingerprinter) Each(b *Batch, t *Trace) iter.Seq2[int, Fingerprint] {
	return func(yield func(int, Fingerprint) bool) {
		for from := t.From; from < t.To; from += len(f.some) {
			spans := b.Spans[from:min(from+len(f.some), t.To)]
			for i := range spans {
				f.some[i].set(t.ID, &spans[i])
			}
			for i := range spans {
				fingerprint := f.some[i].hash(0)
				if spans[i].LacksIDs(t.ID) {
					fingerprint = spans[i].Fingerprint(t.ID, b.Content(from+i))
				}
				if !yield(from+i, fingerprint) {
					return
				}
			}
		}
	}
}
