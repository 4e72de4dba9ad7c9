package model

import (
	"maps"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// consumers has the deployments that have lately processed messages from a topic, and for how many more windows that is believed.
// Their lone receive spans are empty polls. The center knows that too, but only what a shard finds reaches timelines and traces.
type consumers map[uint64]consumed

type consumed struct {
	windows uint8
	op      uint64 // the hash of the last that did
}

func consumerOf(row *span.Row) uint64 {
	hash := row.Op.ServiceHash
	for _, key := range [...]string{span.DimTopic, span.DimNamespace, span.DimEnvironment, span.DimVersion} {
		hash = xxh3.HashStringSeed(row.Value(key), hash)
	}
	return hash
}

func (cs consumers) add(row *span.Row) {
	const windows, most = 255, 1 << 15
	if key := consumerOf(row); cs != nil && (len(cs) < most || cs[key].windows > 0) {
		cs[key] = consumed{windows, row.Op.Hash}
	}
}

// has reports whether another operation processes the messages of a receive span.
func (cs consumers) has(row *span.Row) bool {
	c := cs[consumerOf(row)]
	return c.windows > 0 && c.op != row.Op.Hash
}

// age ends a window.
func (cs consumers) age() consumers {
	for key, c := range cs {
		c.windows--
		cs[key] = c
	}
	maps.DeleteFunc(cs, func(_ uint64, c consumed) bool { return c.windows == 0 })
	return cs
}
