package center

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/store"
)

// The ages up to which data is kept, unless the disk's budget is reached first.
const (
	defaultRetainModels = 48 * time.Hour
	defaultRetainSums   = 14 * 24 * time.Hour
)

// realShare is the percentage of a disk that real traces may take.
const realShare = 5

const offerPrefix = "center-offer/"

var offerFormat = codec.Format{Name: "center node's offer", Magic: "TFOF", Version: 1}

// offer is how much history a node would keep.
type offer struct {
	Disk, Room               int64 // a Disk of zero has no limit
	RetainModels, RetainSums time.Duration
}

func (c *center) offerOf(ctx context.Context, name string) (o offer, told bool, err error) {
	e, err := c.Cluster.Get(ctx, offerPrefix+name)
	if err != nil || e.Value == nil {
		return o, false, err
	}
	err = offerFormat.UnwrapJSON(e.Value, &o)
	return o, true, err
}

// agreed returns what the whole center keeps, and how many nodes it has. Expiry cannot be undone, so no node that the others
// can do without causes any: the ages are the longest that any node offers, and the sizes are those that most have.
func (c *center) agreed(ctx context.Context) (all offer, nodes int, err error) {
	select {
	case <-c.offered:
	case <-ctx.Done():
		return all, 0, ctx.Err()
	}
	members, err := c.Cluster.Members(ctx)
	if err != nil {
		return all, 0, err
	}
	var disks, rooms []int64
	for _, m := range members {
		o, told, err := c.offerOf(ctx, m.Name)
		if err != nil {
			return all, 0, err
		}
		if o.Disk == 0 {
			o.Disk, o.Room = unlimited, unlimited
		}
		if told {
			disks, rooms = append(disks, o.Disk), append(rooms, o.Room)
			all.RetainModels, all.RetainSums = max(all.RetainModels, o.RetainModels), max(all.RetainSums, o.RetainSums)
		}
	}
	if nodes = max(len(members), c.Cluster.Size()); len(rooms) <= nodes/2 {
		return all, 0, errors.New("most center nodes have yet to say how much they can keep")
	}
	slices.Sort(disks)
	slices.Sort(rooms)
	all.Disk, all.Room = disks[(nodes-1)/2], rooms[(nodes-1)/2]
	return all, nodes, nil
}

// unlimited is more than any disk, and leaves room to multiply.
const unlimited = math.MaxInt64 >> 12

func (c *center) ledgerLimits(ctx context.Context) (ledger.Limits, error) {
	all, nodes, err := c.agreed(ctx)
	return ledger.Limits{RetainModels: all.RetainModels, RetainSums: all.RetainSums, Bytes: max(store.Capacity(dataBytes(all.Room), nodes), 1)}, err
}

func (c *center) archiveLimits(ctx context.Context) (bytes int64, oldest time.Time, err error) {
	all, nodes, err := c.agreed(ctx)
	return store.Capacity(all.Disk/100*realShare, nodes), c.ledger.Cached().Present().Add(-all.RetainModels), err
}

// dataBytes is the part of a disk for models and sums. The rest is for etcd, and
// for files that are staged or wait to be deleted.
func dataBytes(disk int64) int64 { return max(disk/2, disk/10*8-1<<30) }

// roomFor is the inverse of dataBytes.
func roomFor(data int64) int64 { return min(2*data, (data+1<<30)/8*10) }
