package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// Retention has limits on ages and on bytes. This file works out how far back each kind of data must go to meet them,
// in all regions together. retention.go then takes each region there.

// Limits say when data goes: when it is older than its age, or when all of it together takes more than Bytes,
// counting each file once. Zero means no limit, unless it says otherwise.
type Limits struct {
	RetainModels, RetainSums time.Duration
	// RetainDetails is the age of profiles and counts by value. If it is no more than RetainModels, they go with the models.
	RetainDetails time.Duration
	// RetainSteps has the ages of sums by window, by ten minutes and by hour. Older ones are by day.
	RetainSteps [levels - 1]time.Duration
	Bytes       int64
	// Digests is what the regions' digests of requests take of the models' part of Bytes.
	Digests int64
	// CacheBytes is how much stays on the disks of what a bucket has too.
	CacheBytes int64
}

// DefaultLimits has the ages that a center keeps unless it is told otherwise. When bytes are short, all ages shrink in these proportions.
var DefaultLimits = Limits{
	RetainModels: keepModels, RetainSums: keepHistory, RetainDetails: keepHistory,
	RetainSteps: [...]time.Duration{keepByWindow, keepTenMinuteSteps, keepHourlySteps},
}

// The default ages.
const (
	keepModels         = 2 * day
	keepByWindow       = 14 * day
	keepTenMinuteSteps = 35 * day
	keepHourlySteps    = 90 * day
	keepHistory        = 400 * day
)

const (
	// recordsBytes bounds the windows' records, which are in etcd and in every node's memory. Past it models expire, so that their
	// windows can be folded. Nothing else expires because that is behind or fails.
	recordsBytes = 256 << 20
	// blockIndexBytes bounds the block indexes likewise. Past it the oldest of the shortest blocks are left to their parents.
	blockIndexBytes = 64 << 20
	// pastBytes bounds the marks of folded windows. Past it the oldest windows expire.
	pastBytes = 256 << 20
	// recordBytes is what a record counts for besides its lists, and entryBytes what a block does.
	recordBytes, entryBytes = 1024, 384
	// leastFine is how long every step is kept, however short bytes are. A disk that cannot hold that much keeps nothing older.
	leastFine = day
)

// Reach returns for how long the ledger can keep the models of so many regions, whatever its Limits.
func Reach(regions int, window time.Duration) time.Duration {
	return max(time.Duration(recordsBytes/recordBytes/max(regions, 1))*window, leastUnfolded)
}

// target has the time up to which each kind of data is to go.
type target struct {
	sums, models, details time.Time // these expire
	full                  time.Time // how far models must go for lack of bytes alone
	records               time.Time // these are folded
	overdue               time.Time // how far they must be, whatever waits for them
	// These blocks are left to their parents, by level.
	blocks, detailBlocks [levels]time.Time

	keepDetails bool // beyond their models
}

// use is bytes that are freed by moving one of a target's times.
type use struct {
	bytes int64
	field *time.Time
	until time.Time
	// spent is the share of its usual life that is over. The most spent go first.
	spent float64
}

type uses []use

func (us uses) total() (n int64) {
	for _, u := range us {
		n += u.bytes
	}
	return n
}

// shrink moves the times that free enough to leave at most limit.
func (us uses) shrink(limit int64) {
	left := us.total()
	if left > limit {
		slices.SortFunc(us, func(a, b use) int { return cmp.Compare(b.spent, a.spent) })
	}
	for i := 0; left > limit; i++ {
		*us[i].field = clock.Later(*us[i].field, us[i].until)
		left -= us[i].bytes
	}
}

// budget is a target in the making, with all that takes room.
type budget struct {
	target
	present  time.Time
	margin   time.Duration // how far folding must have passed a record for that to go
	inBlocks []int         // the places in ofSums of the records that could be folded
	stuck    bool          // there is no room to make blocks, so only what can go without that counts as freed

	ofModels, ofSums, ofRecords, ofBlockIndexes, ofPast uses
}

// use describes some stored data for the budget. The data usually lives for life. When space is short, it is kept to the
// age least for as long as other data is past its own least age.
func (b *budget) use(bytes int64, field *time.Time, until time.Time, least, life time.Duration) use {
	return use{bytes, field, until, float64(b.present.Sub(until)-least) / float64(life)}
}

// sumsUse returns the use of some sums. If coarser ones can stand in and they are old enough, only the field moves. Otherwise they expire.
func (b *budget) sumsUse(bytes int64, until time.Time, hasHeir bool, field *time.Time, least, life time.Duration) use {
	expiry := b.use(bytes, &b.sums, until, 0, DefaultLimits.RetainSums)
	if thinning := b.use(bytes, field, until, least, life); hasHeir && thinning.spent > expiry.spent {
		return thinning
	}
	return expiry
}

// addRecord counts a record's sums as if they could only expire. offerFolding may change that.
func (b *budget) addRecord(rec *Record) {
	until := rec.due()
	b.ofModels = append(b.ofModels, b.use(rec.modelBytes(), &b.full, until, 0, DefaultLimits.RetainModels))
	b.ofSums = append(b.ofSums, b.use(rec.sumsBytes(), &b.sums, until, 0, DefaultLimits.RetainSums))
	b.ofRecords = append(b.ofRecords, b.use(rec.weight(), &b.models, until, 0, day))
}

// addRecords adds those of a region. Windows are folded in order, so none can be past the first that lacks its block.
func (b *budget) addRecords(r *Region) {
	inBlocks := !b.stuck
	for _, rec := range r.Records {
		inBlocks = inBlocks && (rec.Lost != "" || rec.Start.Before(r.Horizon.Folded) || r.blocks.find(idAt(false, 0, rec.Start)) != nil)
		if inBlocks {
			b.inBlocks = append(b.inBlocks, len(b.ofSums))
		}
		b.addRecord(rec)
	}
	for _, rec := range r.Conflicts {
		b.addRecord(rec)
	}
}

// offerFolding lets records' sums be freed by folding. That ends their models too, so unless those go by a time anyway, the sums have a model's life.
func (b *budget) offerFolding(models time.Time) {
	for _, at := range b.inBlocks {
		u, life := &b.ofSums[at], foldAge
		if u.until.Add(b.margin).After(models) {
			life = keepModels
		}
		*u = b.sumsUse(u.bytes, u.until, true, &b.records, leastUnfolded+b.margin, life)
	}
}

func (b *budget) addBlock(r *Region, block *Block) {
	bytes, until, level, parent := block.File.stored(), block.end(), block.Level, r.blocks.parent(block)
	// A block can go without loss if its parent answers in its place. A parent that cannot yet do so soon will, since
	// records and models are deleted first. Counting on that keeps a sudden lack of room from expiring more than a slow
	// one would.
	hasHeir := r.heir(block) != nil || !b.stuck && parent != nil && parent.end().Add(leastUnfolded+time.Hour).Before(r.Next)
	life := DefaultLimits.RetainSteps[min(level, levels-2)]
	switch {
	case !block.Details:
		b.ofSums = append(b.ofSums, b.sumsUse(bytes, until, hasHeir, &b.blocks[level], leastFine, life))
	case !b.keepDetails:
		b.ofModels = append(b.ofModels, b.use(bytes, &b.full, until, 0, DefaultLimits.RetainModels))
	case hasHeir:
		b.ofModels = append(b.ofModels, b.use(bytes, &b.detailBlocks[level], parent.end(), 0, life))
	default:
		b.ofModels = append(b.ofModels, b.use(bytes, &b.details, until, 0, DefaultLimits.RetainDetails))
	}
	if level == 0 && hasHeir {
		b.ofBlockIndexes = append(b.ofBlockIndexes, b.use(int64(entryBytes+len(block.Steps)), &b.blocks[0], until, 0, day))
	}
}

// weight is what a record counts for.
func (r *Record) weight() int64 {
	lists := len(r.Packed) + len(r.Orphans) + len(r.Outline)
	if r.Merged != nil {
		lists += len(r.Merged.Members)
	}
	return int64(recordBytes + 2*lists + 32*len(r.BadClocks))
}

// modelBytes is what goes with the record's model. That of an empty window goes with its sums.
func (r *Record) modelBytes() int64 {
	if r.empty() {
		return 0
	}
	return r.joinModel().stored() + r.Full.stored() + r.Anchors.stored() + r.Later.Anchors.stored() + r.SpanIndex.stored()
}

func (r *Record) sumsBytes() (n int64) {
	for _, f := range r.files() {
		n += f.stored()
	}
	return n - r.modelBytes()
}

func (v *View) budget(limits Limits, stuck bool) *budget {
	b := &budget{present: v.Present(), stuck: stuck, target: target{keepDetails: limits.RetainDetails > limits.RetainModels}}
	for _, r := range v.Regions {
		b.margin = max(b.margin, r.endsMargin()+periods[0])
		b.addRecords(r)
		for block := range r.blocks.all {
			b.addBlock(r, block)
		}
		for _, p := range r.past {
			b.ofPast = append(b.ofPast, b.use(int64(p.bytes()), &b.sums, clock.Earlier(p.To, r.Horizon.Folded), 0, day))
		}
		b.ofSums = append(b.ofSums, b.use(r.Horizon.Checkpoint.stored(), &b.sums, r.Horizon.Folded, 0, DefaultLimits.RetainSums))
	}
	return b
}

// Bytes returns the size of one copy of all models and details, and of all sums.
func (v *View) Bytes() (models, sums int64) {
	b := v.budget(Limits{}, false)
	return b.ofModels.total(), b.ofSums.total()
}

// Present returns the time from which ages count. That is the end of the newest window
// if it is before now, so one wrong clock expires nothing.
func (v *View) Present() time.Time {
	var newest time.Time
	for _, r := range v.Regions {
		newest = clock.Later(newest, r.Next)
	}
	return clock.Earlier(time.Now(), newest)
}

// target returns what brings v within its limits. Models and sums each have half of the bytes, and what the other leaves.
func (v *View) target(limits Limits, records int64, stuck bool) target {
	b, bytes := v.budget(limits, stuck), cmp.Or(limits.Bytes, math.MaxInt64)
	age := func(field *time.Time, limit time.Duration) {
		if limit > 0 {
			*field = clock.Later(*field, b.present.Add(-limit))
		}
	}
	b.ofModels.shrink(max(max(bytes/2, bytes-b.ofSums.total())-limits.Digests, 0))
	past := func(gone time.Time) time.Time { // how far to fold, for the records up to a time to go
		if gone.IsZero() {
			return gone
		}
		return clock.Earlier(gone.Add(b.margin), b.present.Add(-leastUnfolded))
	}
	b.ofRecords.shrink(records)
	crowded := past(b.models)
	b.models = clock.Later(b.full, crowded)
	age(&b.models, limits.RetainModels)
	b.offerFolding(b.models)
	b.ofSums.shrink(max(bytes/2, bytes-b.ofModels.total()-limits.Digests))
	b.full, b.records = clock.Later(b.full, past(b.records)), clock.Later(past(b.records), crowded)
	b.overdue, b.models = clock.Later(b.full, crowded), clock.Later(b.models, b.full)
	b.ofPast.shrink(pastBytes)
	b.ofBlockIndexes.shrink(blockIndexBytes)
	age(&b.sums, limits.RetainSums)
	age(&b.records, foldAge)
	age(&b.records, limits.RetainSteps[0])
	for level, limit := range limits.RetainSteps {
		age(&b.blocks[level], limit)
		b.detailBlocks[level] = clock.Later(b.detailBlocks[level], b.blocks[level])
	}
	if b.keepDetails {
		age(&b.details, limits.RetainDetails)
	}
	return b.target
}
