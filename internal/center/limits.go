package center

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// The percentages of a disk that real traces may take, and the digests of requests.
const realShare, digestShare = 5, 10

const offerPrefix = "center-offer/"

var offerFormat = codec.Format{Name: "center node's offer", Magic: "TFOF", Version: 1}

// offer is how much history a node would keep. An empty one stands in for that of a member which has not told.
type offer struct {
	Disk, Room               int64 // a Disk of zero has no limit
	Space                    int64 // what Room would be without Disk
	RetainModels, RetainSums time.Duration
	// Releases up to 0ab53f81 lack these. They kept details as long as models, and all sums by window.
	RetainDetails time.Duration    `json:",omitempty"`
	RetainSteps   [3]time.Duration `json:",omitzero"`
	Bucket        bool             `json:",omitempty"` // it has one, so its disk does not bound history
}

// agesOf returns an offer with a node's ages. A setting that names an age for everything, as earlier releases had, is the default of the finer ones.
func agesOf(cfg config.Node) offer {
	usual := ledger.DefaultLimits
	o := offer{RetainModels: cmp.Or(cfg.RetainModels, usual.RetainModels), RetainDetails: cmp.Or(cfg.RetainDetails, cfg.RetainModels, usual.RetainDetails)}
	o.Bucket = cfg.Bucket != ""
	finer := o.RetainModels
	for level, age := range [...]time.Duration{cfg.RetainByWindow, cfg.RetainByTenMinutes, cfg.RetainByHour} {
		finer = max(finer, cmp.Or(age, usual.RetainSteps[level]))
		if level == 0 && age == 0 {
			finer = max(finer, cfg.RetainSums)
		}
		o.RetainSteps[level] = finer
	}
	o.RetainSums = cmp.Or(cfg.RetainSums, max(usual.RetainSums, finer, o.RetainDetails))
	return o
}

// keepAsLongAs raises each of o's ages to that of another offer.
func (o *offer) keepAsLongAs(other offer) {
	o.RetainModels, o.RetainSums, o.RetainDetails = max(o.RetainModels, other.RetainModels), max(o.RetainSums, other.RetainSums), max(o.RetainDetails, other.RetainDetails)
	o.Bucket = o.Bucket || other.Bucket
	for level, age := range other.RetainSteps {
		o.RetainSteps[level] = max(o.RetainSteps[level], cmp.Or(age, other.RetainSums))
	}
}

func (c *center) offerOf(ctx context.Context, name string) (o offer, told bool, err error) {
	e, err := c.Cluster.Get(ctx, offerPrefix+name)
	if err != nil || e.Value == nil {
		return o, false, err
	}
	err = offerFormat.UnwrapJSON(e.Value, &o)
	return o, o != offer{}, err
}

// pool is what the whole center keeps.
type pool struct {
	offer         // the longest ages of any node
	nodes int     // members
	usual []offer // the sizes that most members have; then most of all but the smallest, and so on, down to fewestNodes
	held  []offer // of the members that can be counted on for copies, and of those still expected

	withoutBucket bool // some live member has none
}

// fewestNodes is the size of the smallest center that can do without a node.
const fewestNodes = 3

// capacity returns how many bytes of files, each counted once, the pool keeps if a node gives them part of its offer.
// It is at least what the center would keep without its smallest nodes, so adding one expires nothing.
func (p pool) capacity(part func(offer) int64) (most int64) {
	for without, usual := range p.usual {
		most = max(most, p.capacityOf(p.nodes-without, part(usual), part))
	}
	return most
}

// capacityOf is room for three copies on so many nodes, as far as those that are held have room for the two that a file needs.
// It is less than the usual node's part only if their disks lack that room: one node's disk_bytes is no reason.
func (p pool) capacityOf(nodes int, usual int64, part func(offer) int64) int64 {
	var offered, onDisks, largest int64
	for _, o := range p.held {
		onDisk := min(part(offer{Disk: max(o.Disk, o.Space), Room: max(o.Room, o.Space)}), usual)
		offered, onDisks, largest = offered+min(part(o), usual), onDisks+onDisk, max(largest, onDisk)
	}
	if pairs := min(onDisks/2, onDisks-largest); pairs < usual && len(p.held) > 1 { // no node holds both copies
		return pairs
	}
	return max(min(store.Capacity(usual, nodes), offered/2), usual)
}

// agreed returns the pool of the members, and the one that the nodes which were forgotten lately are still part of. The larger limit counts.
// Expiry cannot be undone, so no node that the others can do without causes any, and none that is only away.
func (c *center) agreed(ctx context.Context) (all, before pool, err error) {
	select {
	case <-c.offered:
	case <-ctx.Done():
		return all, before, ctx.Err()
	}
	members, forgotten, err := c.roll(ctx)
	if err == nil {
		all, err = c.poolOf(ctx, members)
	}
	if before = all; err == nil && len(forgotten) > 0 {
		before, err = c.poolOf(ctx, withAway(members, forgotten))
	}
	return all, before, err
}

// roll returns the members, and the offers of nodes that have been forgotten.
func (c *center) roll(ctx context.Context) (members []coord.Member, forgotten []coord.Entry, err error) {
	if forgotten, err = c.Cluster.List(ctx, offerPrefix); err == nil {
		members, err = c.Cluster.Members(ctx)
	}
	return members, slices.DeleteFunc(forgotten, func(e coord.Entry) bool {
		return slices.ContainsFunc(members, func(m coord.Member) bool { return e.Key == offerPrefix+m.Name })
	}), err
}

// withAway adds the nodes of some offers, as members that are away.
func withAway(members []coord.Member, offers []coord.Entry) []coord.Member {
	for _, e := range offers {
		members = append(members, coord.Member{Name: strings.TrimPrefix(e.Key, offerPrefix)})
	}
	return members
}

func (c *center) poolOf(ctx context.Context, members []coord.Member) (all pool, _ error) {
	var disks, rooms []int64
	for _, m := range members {
		o, told, err := c.offerOf(ctx, m.Name)
		if err != nil {
			return all, err
		}
		if o.Disk == 0 {
			o.Disk, o.Room = unlimited, unlimited
		}
		if !c.absences.long(m.Name) {
			all.held = append(all.held, o)
		}
		all.withoutBucket = all.withoutBucket || m.Session != "" && !o.Bucket
		if told {
			disks, rooms = append(disks, o.Disk), append(rooms, o.Room)
			all.keepAsLongAs(o)
		}
	}
	if all.nodes = max(len(members), c.Cluster.Size()); len(rooms) <= all.nodes/2 {
		return all, errors.New("most center nodes have yet to say how much they can keep")
	}
	slices.Sort(disks)
	slices.Sort(rooms)
	for nodes := all.nodes; nodes >= min(all.nodes, fewestNodes); nodes-- {
		if i := all.nodes - 1 - nodes/2; i < len(rooms) { // those that have not told count as the largest
			all.usual = append(all.usual, offer{Disk: disks[i], Room: rooms[i]})
		}
	}
	if !c.absences.long(vacancy) {
		all.held = append(all.held, slices.Repeat(all.usual[:1], all.nodes-len(members))...)
	}
	return all, nil
}

// unlimited is more than any disk, and leaves room to multiply.
const unlimited = math.MaxInt64 >> 12

func (c *center) ledgerLimits(ctx context.Context) (ledger.Limits, error) {
	all, before, err := c.agreed(ctx)
	part := func(o offer) int64 { return dataBytes(o.Room) }
	limits := ledger.Limits{
		RetainModels: all.RetainModels, RetainSums: all.RetainSums, RetainDetails: all.RetainDetails, RetainSteps: all.RetainSteps,
		Bytes: max(all.capacity(part), before.capacity(part), 1), Digests: c.digests.Bytes(ctx),
	}
	if all.Bucket || c.ledger.Cached().NeedsBucket() { // a setting that was left out by mistake must not expire what is there
		limits.Bytes, limits.CacheBytes = 0, all.cacheBytes(limits.Bytes, part)
	}
	return limits, err
}

// cacheBytes returns how much of what the bucket has stays on the disks, or 0 while some live node could not read the rest.
// It fits the smallest node twice. The other half is for windows that come while the bucket, or a larger node, is away.
func (p pool) cacheBytes(usual int64, part func(offer) int64) int64 {
	if p.withoutBucket {
		return 0
	}
	for _, o := range p.held {
		usual = min(usual, store.Capacity(part(o), len(p.held)))
	}
	return max(usual/2, 1)
}

func (c *center) archiveLimits(ctx context.Context) (bytes int64, oldest time.Time, err error) {
	all, before, err := c.agreed(ctx)
	part := func(o offer) int64 { return realBytes(o.Disk) }
	return max(all.capacity(part), before.capacity(part)), c.ledger.Cached().Present().Add(-all.RetainModels), err
}

// digestRoom returns the bytes that each region's digests of requests may take.
func (c *center) digestRoom(ctx context.Context) (int64, error) {
	all, before, err := c.agreed(ctx)
	part := func(o offer) int64 { return o.Room / 100 * digestShare }
	return max(all.capacity(part), before.capacity(part)) / int64(max(len(c.regionNames()), 1)), err
}

// dataBytes is the part of a disk for models, sums and digests. The rest is for etcd, and
// for files that are staged or wait to be deleted.
func dataBytes(disk int64) int64 { return max(disk/2, disk/10*8-1<<30) }

func realBytes(disk int64) int64 { return disk / 100 * realShare }

// shareOf is what a node's copies may take of its room: both limits, and a little for what has come since the last expiry.
func shareOf(room int64) int64 { return dataBytes(room) + dataBytes(room)/32 + realBytes(room) }

// roomFor is the inverse of dataBytes.
func roomFor(data int64) int64 { return min(2*data, (data+1<<30)/8*10) }
