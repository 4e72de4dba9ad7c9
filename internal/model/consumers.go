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
	now     bool   // in this window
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
	const most = 1 << 15
	if key := consumerOf(row); cs != nil && (len(cs) < most || cs[key].windows > 0) {
		cs[key] = consumed{max(cs[key].windows, 1), true, row.Op.Hash}
	}
}

// polled notes a receive span, and reports whether another operation processes its messages.
// As at the center, that outlasts a window only if the window had both kinds of span.
func (cs consumers) polled(row *span.Row) bool {
	const windows = 255
	key := consumerOf(row)
	c := cs[key]
	has := c.windows > 0 && c.op != row.Op.Hash
	if has && c.now {
		cs[key] = consumed{windows, true, c.op}
	}
	return has
}

// age ends a window.
func (cs consumers) age() consumers {
	for key, c := range cs {
		c.windows, c.now = c.windows-1, false
		cs[key] = c
	}
	maps.DeleteFunc(cs, func(_ uint64, c consumed) bool { return c.windows == 0 })
	return cs
}
