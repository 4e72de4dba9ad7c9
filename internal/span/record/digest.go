package record

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// Digest identifies a whole request, so that a region can tell its resend long after the fingerprints of its spans have gone.
// It is stored, so a change to how it is made has the resends of the two days around that upgrade counted twice, and marked.
type Digest struct {
	span.Fingerprint
	// End is the latest end of a span or a profile, as it was sent. A region looks for a digest only among those with a like End.
	End int64
}

// digestItemBytes is the size of a digest's item, which has a key and a body of only End.
const digestItemBytes = keyBytes + 1 + 8

// Digest returns the batch's digest. It reports false for an empty batch.
func (b *Batch) Digest() (Digest, bool) { return b.digest, len(b.spans)+len(b.profiles) > 0 }

// Digests returns the batch's digest, and any other that an earlier release gave it.
func (b *Batch) Digests() []Digest {
	all := []Digest{b.digest}
	for _, d := range b.formerDigests {
		if d != (Digest{}) && !slices.Contains(all, d) {
			all = append(all, d)
		}
	}
	return all
}

// add adds the hash of one part of a request. The order of the parts does not matter.
func (d *Digest) add(h xxh3.Uint128, end int64) {
	d.Hash, d.Check, d.End = d.Hash+h.Lo, d.Check+uint16(h.Hi), max(d.End, end)
}

// digestSpans hashes what makes a span a duplicate. That is all of it if it lacks an id, so the whole request is then hashed too.
func (b *Batch) digestSpans() {
	var parts [32][49]byte // hashed only once all are written, as loads would otherwise wait for the stores
	lacksIDs := false
	for _, g := range b.groups {
		service := xxh3.Hash(b.bytes(g.service))
		for some := range slices.Chunk(b.spans[g.spans.from:g.spans.to], len(parts)) {
			for i := range some {
				s, part := &some[i], &parts[i]
				*(*span.TraceID)(part[:]) = s.trace
				binary.LittleEndian.PutUint64(part[16:], s.id)
				binary.LittleEndian.PutUint64(part[24:], s.start)
				binary.LittleEndian.PutUint64(part[32:], s.end)
				binary.LittleEndian.PutUint64(part[40:], service)
				part[48] = byte(s.kind)
				lacksIDs = lacksIDs || s.id == 0 || s.trace == span.TraceID{}
			}
			for i := range some {
				b.digest.add(xxh3.Hash128(parts[i][:]), int64(some[i].end))
			}
		}
	}
	if lacksIDs {
		b.digest.add(xxh3.Hash128(b.buf), 0)
	}
}

// digestProfiles covers what makes a profile a duplicate, so neither a setting nor an overload changes the digest.
func (b *Batch) digestProfiles(profiles []Profile) {
	for _, p := range profiles {
		var part [24]byte
		for i, word := range [...]uint64{p.Fingerprint, p.Identity, uint64(p.End)} {
			binary.LittleEndian.PutUint64(part[8*i:], word)
		}
		b.digest.add(xxh3.Hash128(part[:]), p.End)
	}
}

// FormerDigests has those that c298602d, 1672ed94 and 0ab53f81 gave a request, as far as they are known and differ from today's.
type FormerDigests [3]Digest

// AddFormerProfile adds one of a request's profiles as those releases did, given what one of them stored.
func (d *Digest) AddFormerProfile(p Profile) {
	body := xxh3.Hash128(p.Body).Bytes()
	d.add(xxh3.Hash128(append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(body[:], p.Identity), uint64(p.End)), p.Service...)), p.End)
}

// SetFormerDigests is for a batch of profiles.
func (b *Batch) SetFormerDigests(former FormerDigests) { b.formerDigests = former }

// appendItem writes d like a profile that has no body.
func (d Digest) appendItem(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, d.Hash), uint64(d.Check))
	return binary.LittleEndian.AppendUint64(append(dst, 8), uint64(d.End))
}

func (d *Decoder) eachDigest(sections [][]byte) error {
	return eachBody(sections, func(key, body []byte) {
		if d.OnDigest != nil {
			d.OnDigest(Digest{span.Fingerprint{Hash: load(key), Check: uint16(load(key[8:]))}, int64(load(body))})
		}
	})
}

// FrameDigest returns that of a frame's request, if it has one.
func FrameDigest(frame []byte) (digest Digest, ok bool) {
	_, items, _, err := openFrame(frame)
	d := Decoder{OnDigest: func(found Digest) { digest, ok = found, true }}
	if err != nil || d.eachDigest([][]byte{items[ofDigests]}) != nil {
		return digest, false
	}
	return digest, ok
}

// FrameItems passes on the runs and profiles of a frame, without their dictionary.
func FrameItems(frame []byte, onRuns RunsFunc, onProfile ProfileFunc) error {
	d := NewDecoder()
	return eachStretch(func(yield func([]byte, error) bool) { yield(frame, nil) }, nil, func(_ *stretch, kind itemKind, data []byte) error {
		switch kind {
		case ofSpans:
			return d.eachRun([][]byte{data}, nil, onRuns)
		case ofProfiles:
			return d.eachProfile([][]byte{data}, onProfile)
		default:
			return nil
		}
	}, func(*stretch) {})
}

// Ends yields that of each span.
func (b *Batch) Ends() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for i := range b.spans {
			if !yield(int64(b.spans[i].end)) {
				return
			}
		}
	}
}
