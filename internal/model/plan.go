package model

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/values"
)

// offer is what one service would cost, in bytes. A range knows the trees of its
// own entries, and the rest for its own services, so offers add up.
type offer struct {
	trees, flattened [treeLevels]uint64 // flattened is in spans
	paths            [treeLevels]uint64 // of those trees
	spans            uint64             // of the service's own
	sharing, extras  uint64             // of those trees, which leaves them out
	losses           uint64             // not 0 if those trees lose something at any level
	derived          uint64             // the part of attrs that a model with wholeTrees leaves out
	crowding         uint64             // what its offending rows add to the trees of any entry, and trees leaves out
	// At each level of folding. text is the part of names that the link caches, and flat is if all its spans were.
	names, text, flat [names.Levels]uint64
	attrs             [values.Levels]uint64
	words             [values.Levels]uint64 // and likewise of attrs
	stacks            stacks.Cost
	folds             [names.Levels]names.Fold
}

func (o *offer) numbers() [][]uint64 {
	return [][]uint64{o.trees[:], o.flattened[:], o.paths[:], o.names[:], o.text[:], o.flat[:], o.attrs[:], o.words[:]}
}

func appendOffers(offers map[uint64]*offer, owned func(service uint64) bool) []byte {
	b := binary.AppendUvarint(nil, uint64(len(offers)))
	for service, o := range offers {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, service), o.spans), o.crowding)
		b = binary.AppendUvarint(binary.AppendUvarint(b, o.sharing), o.extras)
		b = binary.AppendUvarint(binary.AppendUvarint(b, o.losses), o.derived)
		for _, n := range slices.Concat(o.numbers()...) {
			b = binary.AppendUvarint(b, n)
		}
		b = append(b, bit(owned(service)))
		if owned(service) {
			b = o.stacks.Append(b)
			for _, f := range o.folds {
				b = f.Append(b)
			}
		}
	}
	return offerFormat.Wrap(nil, b)
}

func addOffers(r *codec.Reader, offers map[uint64]*offer) {
	for range r.Count() {
		o := offerOf(offers, r.Uint64())
		o.spans += r.Uvarint()
		o.crowding += r.Uvarint()
		o.sharing += r.Uvarint()
		o.extras += r.Uvarint()
		o.losses += r.Uvarint()
		o.derived += r.Uvarint()
		for _, numbers := range o.numbers() {
			for i := range numbers {
				numbers[i] += r.Uvarint()
			}
		}
		if r.Byte() == 1 {
			o.stacks = stacks.ReadCost(r)
			for i := range o.folds {
				o.folds[i] = names.ReadFold(r)
			}
		}
	}
}

func offerOf(offers map[uint64]*offer, service uint64) *offer {
	if offers[service] == nil {
		offers[service] = &offer{}
	}
	return offers[service]
}

// plan is the leader's decision. A service that it does not name is at step 0, unfolded.
type plan struct {
	// limit is set when every service is at the last step. Assemble then widens buckets until the file fits.
	limit    uint64
	weight   stacks.Weight
	services map[uint64]*decision
	// wholeTrees means that every tree that a shard has logged keeps its rows and its shared values.
	wholeTrees bool
}

// detail is how much a service's trees keep of what only gets the room that is left. See group.Options for the extras.
type detail uint8

const (
	allDetail detail = iota
	noExtras
	noShared // nor times
)

type decision struct {
	step   int
	least  treeLevel // the level of its trees whatever the step, for the sake of Budget.Paths
	detail detail
	fold   names.Fold
}

func (d *decision) trees() treeLevel { return max(ladder[d.step].trees, d.least) }

var untouched decision

func (p *plan) of(service uint64) *decision { return cmp.Or(p.services[service], &untouched) }

func (p *plan) encode() []byte {
	b := p.weight.Append(binary.AppendUvarint([]byte{bit(p.wholeTrees)}, p.limit))
	b = binary.AppendUvarint(b, uint64(len(p.services)))
	for _, service := range slices.Sorted(maps.Keys(p.services)) {
		d := p.services[service]
		b = d.fold.Append(append(binary.LittleEndian.AppendUint64(b, service), byte(d.step), byte(d.least), byte(d.detail)))
	}
	return planFormat.Wrap(nil, b)
}

func decodePlan(b []byte) (*plan, error) {
	p := &plan{services: map[uint64]*decision{}}
	return p, read(planFormat, b, func(r *codec.Reader) {
		p.wholeTrees, p.limit, p.weight = r.Byte() == 1, r.Uvarint(), stacks.ReadWeight(r)
		for range r.Count() {
			service := r.Uint64()
			p.services[service] = &decision{min(int(r.Byte()), lastStep), min(treeLevel(r.Byte()), treesNone), detail(r.Byte()), names.ReadFold(r)}
		}
	})
}

// Plan shares the budget among services, given the offers of all slots. It finds the highest cap on one service's bytes
// under which all fit. It then coarsens each service, a level at a time, until it is within that cap.
func Plan(offers [][]byte, budget Budget) ([]byte, error) {
	all := map[uint64]*offer{}
	for _, b := range offers {
		if err := read(offerFormat, b, func(r *codec.Reader) { addOffers(r, all) }); err != nil {
			return nil, fmt.Errorf("plan a model: %w", err)
		}
	}
	p := &plan{services: map[uint64]*decision{}}
	for service, o := range all {
		for level := range lastAttrs {
			o.attrs[level] = max(o.attrs[level], budget.measured[service])
		}
		p.weight.Add(o.stacks.Weight)
	}
	var bids bids
	least := boundPaths(all, budget.Paths)
	for _, service := range slices.Sorted(maps.Keys(all)) {
		bids = append(bids, newBid(service, all[service], least[service], p.weight, budget.cached))
	}
	// Costs are estimates, so the plan leaves a margin. Those of a small model are off by more than a tenth.
	const smallError = 1000
	limit := func(bytes int64, margin float64) float64 { return float64(cmp.Or(bytes, math.MaxInt64)) * margin }
	hard := size{limit(budget.Hard, 0.97), limit(budget.Room, 0.9) - smallError}
	soft, last := size{min(limit(budget.Soft, 1), hard.link), hard.file}, size{hard.link, math.Inf(1)}
	if !bids.share(0, lastUnflagged, soft) && !bids.total().within(hard) &&
		!bids.share(lastUnflagged, lastNamed, hard) && !bids.total().within(last) && !bids.share(lastNamed, lastStep, last) {
		total := bids.total()
		p.limit = uint64(budget.Hard) + uint64(total.file-total.link)
	}
	if budget.NoShared {
		hard = size{}
	}
	if p.wholeTrees = bids.fitWhole(hard); !p.wholeTrees {
		bids.makeRoomForShared(hard)
		bids.fitShared(hard)
	}
	for _, b := range bids {
		if d := (decision{b.step, b.least, b.detail, b.folds[ladder[b.step].fold]}); d.step > 0 || d.least > 0 || d.detail > allDetail || !d.fold.Empty() {
			p.services[b.service] = &d
		}
	}
	return p.encode(), nil
}

// boundPaths returns the levels that keep a model within so many paths, unless that is 0. The service with the most gives way first.
func boundPaths(offers map[uint64]*offer, most int64) map[uint64]treeLevel {
	levels, total := map[uint64]treeLevel{}, int64(0)
	paths := func(service uint64) int64 { return int64(offers[service].paths[levels[service]]) }
	for service := range offers {
		total += paths(service)
	}
	for services := slices.Sorted(maps.Keys(offers)); most > 0 && total > most; {
		largest := slices.MaxFunc(services, func(a, b uint64) int { return cmp.Compare(paths(a), paths(b)) })
		total -= paths(largest)
		levels[largest] = levels[largest].fewerShapes()
		total += paths(largest)
	}
	return levels
}

// size is bytes on the link and in the file.
type size struct{ link, file float64 }

func (s size) within(limit size) bool { return s.link <= limit.link && s.file <= limit.file }

// bid is a service's cost at each step, and the step that it is at.
type bid struct {
	*offer
	service    uint64
	own, whole [len(ladder)]float64 // without its flat rows, and its flat rows if all its spans were in them
	cached     [len(ladder)]float64 // what the file has besides, and the link does not carry
	step       int
	least      treeLevel // see decision
	detail     detail
}

func newBid(service uint64, o *offer, least treeLevel, weight stacks.Weight, cached float64) *bid {
	b := &bid{offer: o, service: service, least: least}
	for i, s := range ladder {
		b.cached[i] = cached * float64(o.text[s.fold]+o.words[s.attrs]+uint64(o.stacks.Symbols(s.stacks, weight)))
		b.own[i] = float64(o.trees[max(s.trees, least)]+o.names[s.fold]+o.attrs[s.attrs]+uint64(o.stacks.Bytes(s.stacks, weight))) - b.cached[i]
		b.whole[i] = float64(o.flat[s.fold])
		if s.fold == names.Capped {
			b.own[i] += float64(o.crowding)
		}
		if !s.declared {
			b.whole[i] *= 1.8
		}
	}
	return b
}

func (b *bid) cost(step int) float64 { return b.own[step] + b.whole[step] }

// descend puts a service at the first step, from first to last, at which it costs at most level.
func (b *bid) descend(first, last int, level float64) {
	for b.step = first; b.step < last && b.cost(b.step) > level; {
		b.step++
	}
}

// highest looks for the highest level that fits, and reports whether any does. Its last call of fits is with that level, or else with -1.
func highest(fits func(level int) bool) bool {
	const most = 1 << 40
	return fits(most) || fits(sort.Search(most, func(level int) bool { return !fits(level) })-1)
}

type bids []*bid

func (bs bids) steps() []int {
	steps := make([]int, len(bs))
	for i, b := range bs {
		steps[i] = b.step
	}
	return steps
}

// share puts each service at a step from first to last, and reports whether they then fit the budget.
func (bs bids) share(first, last int, budget size) bool {
	fits := func(level int) bool {
		for _, b := range bs {
			b.descend(first, last, float64(level))
		}
		return bs.total().within(budget)
	}
	if !highest(fits) {
		return false
	}
	// The step that made it fit may have freed more than was needed. That spares the smallest of those that gave way.
	steps := bs.steps()
	return highest(func(spared int) bool {
		for i, b := range bs {
			if b.step = steps[i]; b.cost(first) < float64(spared) {
				b.step = first
			}
		}
		return bs.total().within(budget)
	})
}

// fitWhole reports whether all trees keep everything, and fit a budget with their shared values and without the counts that follow from those.
func (bs bids) fitWhole(budget size) bool {
	total := bs.total()
	for _, b := range bs {
		if b.losses > 0 || max(ladder[b.step].trees, b.least) > treesBanded || !b.folds[ladder[b.step].fold].Empty() {
			return false
		}
		more := float64(b.sharing+b.extras) - float64(b.derived)
		total = size{total.link + more, total.file + more}
	}
	return total.within(budget)
}

// makeRoomForShared keeps one very large service from costing all the others their shared values. A service that takes
// over a quarter of the budget is coarsened further, though not below that quarter, if the others' shared values then all
// fit.
func (bs bids) makeRoomForShared(budget size) {
	steps, quarter, sharing := bs.steps(), min(budget.link, budget.file)/4, 0.0
	for _, b := range bs {
		if b.cost(b.step)+float64(b.sharing) <= quarter && max(ladder[b.step].trees, b.least) == treesBanded {
			sharing += float64(b.sharing)
		}
	}
	fits := func(level int) bool {
		for i, b := range bs {
			b.descend(steps[i], lastNamed, max(float64(level), quarter))
		}
		return bs.total().within(size{budget.link - sharing, budget.file - sharing})
	}
	if sharing > 0 && !highest(fits) {
		for i, b := range bs {
			b.step = steps[i]
		}
	}
}

// fitShared gives the room that is left to shared values, and then to extras, the smallest first.
func (bs bids) fitShared(budget size) {
	total := bs.total()
	room := min(budget.link-total.link, budget.file-total.file)
	for _, b := range slices.SortedStableFunc(slices.Values(bs), func(x, y *bid) int { return cmp.Compare(x.sharing, y.sharing) }) {
		if max(ladder[b.step].trees, b.least) > treesBanded {
			b.detail = noShared
		} else if room -= float64(b.sharing); room < 0 && b.sharing > 0 {
			b.detail, room = noShared, room+float64(b.sharing)
		}
	}
	for _, b := range slices.SortedStableFunc(slices.Values(bs), func(x, y *bid) int { return cmp.Compare(x.extras, y.extras) }) {
		if b.detail == allDetail && b.extras > 0 {
			if room -= float64(b.extras); room < 0 {
				b.detail = noExtras
			}
		}
	}
}

// total estimates the size of the model.
func (bs bids) total() size {
	const emptyFile = 1000
	var own, cached, whole, spans, flattened float64
	for _, b := range bs {
		own += b.own[b.step]
		cached += b.cached[b.step]
		whole += b.whole[b.step]
		spans += float64(b.spans)
		flattened += float64(b.flattened[max(ladder[b.step].trees, b.least)])
	}
	// Flat rows grow slowly with the spans in them.
	link := emptyFile + own + whole*math.Pow(flattened/max(spans, 1), 0.35)
	return size{link, link + cached}
}
