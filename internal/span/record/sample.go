package record

import (
	"encoding/binary"
	"math/rand/v2"

	"tracefold/internal/span"
)

// samples is how many spans or profiles stand for a batch.
const samples = 4

// Sample is what it takes to look one span up among those that a region has counted.
type Sample struct {
	Partition int
	End       int64
	// Fingerprints has more than one for a span without ids, which an earlier release may have counted.
	Fingerprints []span.Fingerprint
}

// sampled is a span that stands for its batch, and its operation as the dictionary has it.
type sampled struct {
	at uint32
	op []byte
}

// spread returns the places of the samples among n things: the first, a random one of each half, and the last.
func spread(n int) []int {
	if n <= samples {
		return []int{0, 1, 2, 3}[:n]
	}
	return []int{0, 1 + rand.N(n/2-1), n/2 + rand.N(n-1-n/2), n - 1}
}

// keepSamples copies what Samples needs of the request.
func (b *Batch) keepSamples() {
	g := 0
	for _, at := range spread(len(b.spans)) {
		for b.groups[g].spans.to <= uint32(at) {
			g++
		}
		start := len(b.sampledOps)
		b.sampledOps = b.appendService(b.sampledOps, &b.groups[g])
		op := len(b.sampledOps)
		b.sampledOps = b.appendOp(b.sampledOps, b.sampledOps[start:], uint32(at))
		b.sampled = append(b.sampled, sampled{uint32(at), b.sampledOps[op:]})
	}
}

func (b *Batch) sample(group int, at uint32) sampled {
	return sampled{at, b.appendOp(nil, b.appendService(nil, &b.groups[group]), at)}
}

// Samples returns a few of the batch's spans. Some differ each time that a request is sent, so in time any is among them.
func (b *Batch) Samples() (list []Sample) {
	for _, k := range b.sampled {
		p := &b.spans[k.at]
		former, _ := readFormer(b.formerOf(&p.skeleton))
		list = append(list, Sample{partitionOf(p.trace[:]), int64(p.end), append(b.fingerprints(k), former...)})
	}
	return list
}

// fingerprints returns those of a span that a shard can work out from its record. The first is its own.
func (b *Batch) fingerprints(k sampled) []span.Fingerprint {
	p, op := &b.spans[k.at], readOp(k.op)
	s := span.Skeleton{ID: p.id, Start: int64(p.start), End: int64(p.end), Op: op.Hash, Service: op.ServiceHash, Kind: op.Kind, Status: p.status}
	list := []span.Fingerprint{s.Fingerprint(p.trace, p.content)}
	if s.LacksIDs(p.trace) {
		list = append(list, s.FingerprintByOperation(p.trace))
		if s.Status == span.StatusUnset { // its attributes may have made it a failed one
			s.Status = span.StatusError
			list = append(list, s.FingerprintByOperation(p.trace))
		}
	}
	return list
}

// SampleProfiles is Samples for the batch's profiles.
func (b *Batch) SampleProfiles() (list []Profile) {
	for _, at := range spread(len(b.profiles)) {
		list = append(list, b.profiles[at])
	}
	return list
}

// Partition returns the partition that the profile is in.
func (p Profile) Partition() int {
	return partitionOf(binary.LittleEndian.AppendUint64(nil, p.route()))
}
