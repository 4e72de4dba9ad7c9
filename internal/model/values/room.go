package values

// allowance is memory that the services of a slot share. One may take four fifths of what the others leave, and
// is always sure of a little, so that a few costly services leave enough for the rest. The zero value has no limit.
type allowance struct{ limit, taken int64 }

// left returns how much more a service that has some may take.
func (a *allowance) left(own int64) int64 {
	if a.limit == 0 {
		return 1 << 60
	}
	return max((a.limit-a.taken+own)/5*4, a.limit/128) - own
}

func (a *allowance) take(own *int64, bytes int64) { *own, a.taken = *own+bytes, a.taken+bytes }

// About what these take of an Owner's memory until their service is counted. A chunk says each in far fewer bytes.
const (
	keyCost   = 2000
	valueCost = 150
	formCost  = 250
	attrCost  = 12  // of a form
	nodeCost  = 100 // of a bundler
)

// shareRoom sets the allowances before one more shard is added.
//
// Each writer spells out a key's first values, since it cannot tell that the others have seen too many. So a large region's slot has
// six times the words of a small one's. From fewShards to manyShards their allowance doubles, and what they use of that is taken from the spans.
func (o *Owner) shareRoom() {
	const fewShards, manyShards = 16, 48
	o.shards++
	more := o.wordBytes * (min(max(o.shards, fewShards), manyShards) - fewShards) / (manyShards - fewShards)
	o.words.limit, o.spans.limit = o.wordBytes+more, 4*o.wordBytes-min(max(o.words.taken-o.wordBytes, 0), more)
}

// takeSpans charges a service for up to n spans of a form, and returns for how many it has room.
//
// A span's cells stay until the Owner is released. Its row's columns, and its pairs that have no column of their own, are needed only
// while its service is counted. So the slot pays for those of one service, the costliest.
func (o *Owner) takeSpans(s *logged, form *segment, n int) int {
	cells, scratch := int64(4*form.width), int64(4*min(len(form.attrs), maxColumns)+16*max(len(form.attrs)-maxColumns, 0))
	spans := min(int64(n), max(o.spans.left(s.spans), 0)/(cells+scratch))
	o.spans.take(&s.spans, spans*cells)
	s.spans, s.scratch = s.spans+spans*scratch, s.scratch+spans*scratch
	o.spans.taken, o.mostScratch = o.spans.taken+max(s.scratch-o.mostScratch, 0), max(o.mostScratch, s.scratch)
	return int(spans)
}
