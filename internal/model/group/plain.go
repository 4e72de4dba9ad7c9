package group

import (
	"encoding/binary"
	"math/bits"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// AppendPlain appends a whole group, in a form that needs no other group and is quick to read.
func (g *Group) AppendPlain(dst []byte) []byte {
	p := plain{b: dst}
	p.group(g)
	return p.b
}

// ReadPlain reads what AppendPlain wrote. It does not check that the group makes sense.
func ReadPlain(r *codec.Reader, old bool) *Group {
	p, g := plain{r: r}, &Group{Outline: new(Outline), Old: old}
	p.group(g)
	return g
}

// Room is the memory of one group after another. The zero value is ready.
type Room struct {
	plain
	read    Group
	outline Outline
}

// ReadPlain returns a group that is valid until its next call.
func (r *Room) ReadPlain(in *codec.Reader, old bool) *Group {
	p := &r.plain
	p.r, p.lent, r.outline, r.read = in, true, Outline{}, Group{Outline: &r.outline, Old: old}
	p.runs, p.bins, p.octaves, p.cells, p.paths = p.runs[:0], p.bins[:0], p.octaves[:0], p.cells[:0], p.paths[:0]
	p.starts, p.junctions, p.shapes = p.starts[:0], p.junctions[:0], p.shapes[:0]
	p.group(&r.read)
	return &r.read
}

// AppendTimes appends what models have had since version 5, and AppendPlain leaves out.
func (g *Group) AppendTimes(dst []byte) []byte {
	p := plain{b: dst}
	p.times(g)
	return p.b
}

// ReadTimes reads what AppendTimes wrote.
func (g *Group) ReadTimes(r *codec.Reader) { (&plain{r: r}).times(g) }

func (p *plain) times(g *Group) {
	for i := range g.Blocks {
		b := &g.Blocks[i]
		for j := range list(p, &b.Ends, nil) {
			number(p, &b.Ends[j])
		}
		for j := range list(p, &b.Fractions, nil) {
			number(p, &b.Fractions[j])
		}
		for j := range list(p, &b.Times, nil) {
			p.time(&b.Times[j])
		}
		for j := range b.Cells {
			if c := &b.Cells[j]; c.beyond() > 0 && !p.noOwnWaits {
				for k := range list(p, &c.OwnWaits, nil) {
					number(p, &c.OwnWaits[k])
				}
			}
		}
	}
}

// time codes a distance as its zero bits and the rest, with the sign in its lowest bit.
func (p *plain) time(t *Time) {
	zeros := uint32(bits.TrailingZeros64(uint64(t.Distance)) % 64)
	how, rest := zeros<<4|uint32(t.Mark)<<1|uint32(boolInt(t.Early)), abs(t.Distance)>>zeros<<1|int64(boolInt(t.Distance < 0))
	number(p, &t.Bucket)
	number(p, &t.Turn)
	number(p, &how)
	if number(p, &rest); p.r != nil {
		t.Early, t.Mark, t.Distance = how&1 == 1, Mark(how>>1&7)%marks, rest>>1<<(how>>4%64)*(1-rest&1*2)
	}
}

// plain writes varints to b, or reads them from r if that is set.
type plain struct {
	b   []byte
	r   *codec.Reader
	old bool // see Group.Old

	noOwnWaits bool // see ReadOldTimes

	// Arenas, when reading.
	runs    []Run
	bins    []Bin
	octaves []Octave

	// Only a Room uses these, and uses all arenas again.
	lent      bool
	paths     []Path
	starts    []UsualStart
	junctions []Junction
	shapes    []Shape
	cells     []Cell
}

// ifLent returns an arena of a Room, or nil.
func ifLent[T any](p *plain, arena *[]T) *[]T {
	if p.lent {
		return arena
	}
	return nil
}

func number[T ~uint8 | ~uint16 | ~uint32 | ~int32 | ~int64](p *plain, v *T) {
	if p.r != nil {
		*v = T(p.r.Uvarint())
	} else {
		p.b = binary.AppendUvarint(p.b, uint64(*v))
	}
}

// from codes a number that is usually at or a little above base.
func (p *plain) from(base int32, v *int32) {
	step := uint32(*v - base)
	number(p, &step)
	if p.r != nil {
		*v = base + int32(step)
	}
}

func (p *plain) flag(v *bool) {
	n := uint8(boolInt(*v))
	number(p, &n)
	if p.r != nil {
		*v = n == 1
	}
}

// list codes a length, and returns the slice. When reading, that comes from arena, which may be nil.
func list[T any](p *plain, s *[]T, arena *[]T) []T {
	if p.r == nil {
		p.b = binary.AppendUvarint(p.b, uint64(len(*s)))
	} else if n := p.r.Count(); n > 0 && arena != nil && p.lent {
		*arena = reuse.Reserve(*arena, n)
		*s = take(arena, n)
		clear(*s)
	} else if n > 0 && arena != nil {
		*s = take(arena, n)
	} else if n > 0 {
		*s = make([]T, n)
	}
	return *s
}

// AppendPlainOutline appends only the start of what AppendPlain does, for ReadPlainOutline.
func (o *Outline) AppendPlainOutline(dst []byte) []byte {
	p := plain{b: dst}
	p.outline(o)
	return p.b
}

// ReadPlainOutline does not check that the outline makes sense.
func ReadPlainOutline(r *codec.Reader) *Outline {
	o := new(Outline)
	(&plain{r: r}).outline(o)
	return o
}

func (p *plain) outline(g *Outline) {
	number(p, &g.Window)
	number(p, &g.Pieces)
	p.flag(&g.Fragment)
	var last Path
	for i := range list(p, &g.Paths, ifLent(p, &p.paths)) {
		path := &g.Paths[i]
		if number(p, &path.Row); p.old {
			path.Operation = path.Row
		} else {
			number(p, &path.Operation)
		}
		number(p, &path.Status)
		number(p, &path.Shift)
		p.from(last.Parent-1, &path.Parent)
		p.from(last.End, &path.First)
		p.from(path.First, &path.End)
		last = *path
	}
}

func (p *plain) group(g *Group) {
	p.old = g.Old
	p.outline(g.Outline)
	for i := range list(p, &g.UsualStarts, ifLent(p, &p.starts)) {
		p.usualStart(&g.UsualStarts[i], int32(i))
	}
	for i := range list(p, &g.Shapes, ifLent(p, &p.shapes)) {
		s := &g.Shapes[i]
		number(p, &s.Path)
		number(p, &s.Size)
		p.runList(&s.Children)
	}
	for i := range list(p, &g.Blocks, nil) {
		b, path := &g.Blocks[i], int32(0)
		number(p, &b.Pieces)
		number(p, &b.Spans)
		p.runList(&b.Roots)
		for j := range list(p, &b.Cells, ifLent(p, &p.cells)) {
			p.from(path, &b.Cells[j].Path)
			p.cell(&b.Cells[j])
			path = b.Cells[j].Path
		}
	}
}

func (p *plain) usualStart(h *UsualStart, path int32) {
	for _, v := range [...]*uint8{&h.Scale, &h.Gap, &h.Offset, &h.Tie} {
		number(p, v)
	}
	for i := range h.Distance {
		number(p, &h.Distance[i])
	}
	for _, v := range [...]*bool{&h.Loop, &h.Parallel, &h.Skewed} {
		p.flag(v)
	}
	if !p.old {
		p.flag(&h.Hangs)
	}
	if !p.old && h.Strays() {
		p.flag(&h.Queued)
		number(p, &h.Awaited)
	}
	for i := range list(p, &h.With, ifLent(p, &p.junctions)) {
		j := &h.With[i]
		p.from(max(path-64, 0), &j.After)
		number(p, &j.Chance[0])
		number(p, &j.Chance[1])
	}
}

func (p *plain) runList(runs *[]Run) {
	for i := range list(p, runs, &p.runs) {
		number(p, &(*runs)[i].Shape)
		number(p, &(*runs)[i].Count)
	}
}

func (p *plain) cell(c *Cell) {
	// A bin is its step times 4, plus its count if that is under 4. Any other count follows.
	if bins, bucket := list(p, &c.Bins, &p.bins), uint16(0); p.r == nil {
		for _, b := range bins {
			p.b = binary.AppendUvarint(p.b, uint64(b.Bucket-bucket)<<2|uint64(min(b.Count, 4)&3))
			if b.Count >= 4 {
				p.b = binary.AppendUvarint(p.b, uint64(b.Count))
			}
			bucket = b.Bucket
		}
	} else {
		for i := range bins {
			v := p.r.Uvarint()
			count := uint32(v & 3)
			bucket += uint16(v >> 2)
			if count == 0 {
				count = uint32(p.r.Uvarint())
			}
			bins[i], c.Count = Bin{bucket, count}, c.Count+count
		}
	}
	for i := range list(p, &c.Octaves, &p.octaves) {
		o := &c.Octaves[i]
		for place := range o.Places {
			number(p, &o.Places[place])
		}
		number(p, &o.Covered)
		number(p, &o.Hidden)
	}
	number(p, &c.Idle)
	if !p.old {
		p.binList(&c.Past)
	}
	if !p.old && c.beyond() > 0 {
		p.binList(&c.Waits)
	}
}

func (p *plain) binList(bins *[]Bin) {
	for i := range list(p, bins, &p.bins) {
		number(p, &(*bins)[i].Bucket)
		number(p, &(*bins)[i].Count)
	}
}
