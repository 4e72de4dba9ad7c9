package edge

import (
	"cmp"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/ring"
	"tracefold/internal/span/record"
)

// ringConfig gives the ring its own share of the disk, and lends it what the node's data does not need now.
// The ring gives that back as the data grows, and gives up its own share too well before intake would push back.
// So intake counts all of the ring as free.
func (e *Edge) ringConfig() ring.Config {
	cfg := e.env.Config
	most := int64(cmp.Or(cfg.RecallBytes, cfg.DiskBytes)) - e.budget.recall
	headroom := int64(cfg.DiskBytes) / 10 // for what the data grows by before the ring has shrunk
	return ring.Config{
		Bytes: e.budget.recall, KeepFree: e.budget.reserve / 2 * 3, DropKeys: cfg.DropKeys, FileBytes: int64(cfg.MemoryBytes) / 32,
		Spare: func() int64 { return min(e.budget.data-e.diskUsed()-headroom, most) }, Promised: e.admission.promised.Load,
	}
}

// OnStored gives the ring and the sample a request whose Append has succeeded.
func (e *Edge) OnStored(req intake.Request, b *record.Batch) { e.real.OnStored(req, b) }
