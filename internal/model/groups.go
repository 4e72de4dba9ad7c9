package model

import (
	"errors"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/legacy"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// chunk is groups that are decoded together.
type chunk struct {
	blob
	first, groups int
}

// unpacked is a group as it comes from its chunk.
type unpacked struct {
	Group
	first   uint32  // piece
	windows []int64 // by path
}

// unpacker decodes a model's chunks.
type unpacker struct {
	*Model
	outlines   []*group.Outline
	firstPiece []uint32 // by group
	serviceOf  []uint32 // by row: the FirstRow of its own
	traitKeys  legacy.Keys
	byPiece    *stitch.Links
	seeLinks   func(*stitch.Links) // may be nil. It gets them in order of key, in which they are not kept
	decoders   reuse.Pool[chunkDecoder]
}

// mostPacked is how many of a chunk's groups may wait for the query index. Groups that are alike take so few bytes that a chunk
// can have millions. One that has more adds them to the query index as it goes, so it is decoded only once those before it are in.
const mostPacked = 1 << 14

// mostEndsAhead is how many ends the chunks that are decoded side by side may have. Each takes about 150 bytes meanwhile.
const mostEndsAhead = 1 << 18

// endsIn returns how many ends there are in the chunks from one to another, both included.
func (u *unpacker) endsIn(first, last int) int {
	firstPiece := func(group int) uint32 {
		if group < len(u.firstPiece) {
			return u.firstPiece[group]
		}
		return stitch.Flat
	}
	links := u.byPiece.Within(firstPiece(u.chunks[first].first), firstPiece(u.chunks[last].first+u.chunks[last].groups))
	return len(links.Fragments) + len(links.Anchors)
}

// unpack decodes chunks on all cores, and calls visit with each. It returns the links in order of piece, and what finishes
// the query index, whose large parts go into a file.
// visit must range over all of the groups, each of which is valid until the next.
func (g graph) unpack(cells *flat.Table, compress bool, into *scratch.File, visit func(chunk int, groups iter.Seq[*unpacked])) (queryIndex func() (scratch.Content, error), _ *stitch.Links, _ error) {
	w := &queryIndexWriter{graph: g, byService: map[uint32]*groupList{}, file: into}
	u := &unpacker{Model: g.Model, seeLinks: w.addLinks}
	err := background.All(u.begin, func() (err error) { w.places, err = newPlacer(g); return err })
	if err != nil {
		return nil, nil, err
	}
	places, prefaced := w.places, compress && g.mayBeLean()
	pack := func(number int) (*packedChunk, error) {
		data, err := u.load(g.chunks[number].blob) // which may wait for the link, so not in a turn
		if err != nil {
			return nil, err
		}
		packed := packedChunks.Get()
		packed.reset(compress, g.HasTimelines(), prefaced)
		background.InTurn(func() {
			visit(number, func(yield func(*unpacked) bool) {
				err = u.decode(g.chunks[number], data, func(each *unpacked) {
					if len(packed.groups) == mostPacked {
						w.add(packed)
						packed.reset(compress, g.HasTimelines(), prefaced)
					}
					packed.add(each, places)
					yield(each)
				})
			})
		})
		return packed, err
	}
	var ahead []func() (*packedChunk, error)
	var decoders sync.WaitGroup
	defer decoders.Wait() // so that none reads the file after an error
	for next := 0; next < len(g.chunks) || len(ahead) > 0; ahead = ahead[1:] {
		for ; next < len(g.chunks) && len(ahead) < 2*min(background.Cores(), 8); next++ {
			if len(ahead) > 0 && (g.chunks[next].groups > mostPacked || u.endsIn(next-len(ahead), next) > mostEndsAhead) {
				break
			}
			number, done := next, make(chan error, 1)
			var packed *packedChunk
			ahead = append(ahead, func() (*packedChunk, error) { err := <-done; return packed, err })
			decoders.Go(func() { done <- Guard(func() (err error) { packed, err = pack(number); return err }) })
		}
		packed, err := ahead[0]()
		if err != nil {
			return nil, nil, err
		}
		w.add(packed)
		w.endChunk()
		packedChunks.Put(packed)
	}
	arrange := places.arrangeOnce()
	if compress {
		g.arranging.Store(&arrange)
	}
	return func() (scratch.Content, error) {
		var profiles []quickProfiles
		// Each waits for other parts of the model to cross the link.
		err := background.All(func() (err error) { profiles, err = g.largeProfiles(); return err },
			func() error {
				all, err := arrange()
				w.arrangements = slices.DeleteFunc(slices.Clone(all), arrangement.empty)
				return err
			})
		if err != nil || g.old {
			return w.finish(profiles), err
		}
		return w.finish(profiles, places.appendTaken(nil, cells.Cells, g.owners)), nil
	}, u.byPiece, nil
}

func (m *Model) newUnpacker() (*unpacker, error) {
	u := &unpacker{Model: m}
	return u, u.begin()
}

// begin decodes what all chunks need.
func (u *unpacker) begin() (err error) {
	if u.format.Sharing == legacy.Traits {
		if u.traitKeys, err = u.findTraitKeys(); err != nil {
			return err
		}
	}
	if u.usage != nil { // which is for one goroutine
		return errors.Join(u.decodeOutlines(), u.decodeLinks())
	}
	return background.All(u.decodeOutlines, u.decodeLinks)
}

func (u *unpacker) decodeOutlines() error {
	first, err := u.firstRows()
	if err != nil {
		return err
	}
	r, err := u.block(u.outlineBlob)
	if err == nil && u.outlineBlob.size > 0 {
		u.outlines, err = group.DecodeOutlines(r, first)
	}
	if err != nil {
		return err
	}
	var pieces uint64
	for _, o := range u.outlines {
		u.firstPiece = append(u.firstPiece, uint32(pieces))
		pieces += uint64(o.Pieces)
	}
	if len(u.outlines) != u.groups || pieces > math.MaxInt32 {
		return corrupt("groups that do not match the index")
	}
	return nil
}

// firstRows returns the number of each operation's first row, and then the number of rows. It fills in serviceOf.
func (u *unpacker) firstRows() (first []uint32, _ error) {
	for s, err := range u.services("") {
		var rows []*span.Row
		if err == nil {
			rows, err = s.Rows()
		}
		if err != nil {
			return nil, err
		}
		for i, row := range rows {
			if u.serviceOf = append(u.serviceOf, s.FirstRow); i == 0 || row.Op != rows[i-1].Op {
				first = append(first, s.FirstRow+uint32(i))
			}
		}
	}
	return append(first, uint32(u.rows)), nil
}

func (u *unpacker) decodeLinks() error {
	b, err := u.load(u.linkBlob)
	links := new(stitch.Links)
	if b != nil {
		links, err = stitch.Decode(b, u.old, u.usage)
	}
	if err != nil {
		return err
	}
	if u.seeLinks != nil {
		u.seeLinks(links)
	}
	u.byPiece = links.SortByPiece()
	return nil
}

// decode calls fn with each of a chunk's groups, which is valid only during the call.
func (u *unpacker) decode(c chunk, data []byte, fn func(*unpacked)) error {
	d := u.decoders.Get()
	if d.coder == nil {
		d.coder = u.withWindow(group.NewDecoder(&d.reader, u.old))
	}
	d.reader.Reset(data)
	d.reader.Measure(u.usage)
	decoder, each := d.coder.Reset(), &d.group
	service := func(row uint32) uint64 { return uint64(u.serviceOf[row]) }
	decoder.SetServices(service)
	readShared := u.sharedReader(d, service)
	for i := c.first; i < c.first+c.groups; i++ {
		decoded, err := decoder.Decode(u.outlines[i])
		if err == nil {
			err = readShared(decoded)
		}
		if err != nil {
			return err
		}
		each.first, each.windows = u.firstPiece[i], decoded.Windows(each.windows)
		each.Group = Group{Group: decoded, Links: u.byPiece.Within(each.first, each.first+decoded.Pieces)}
		fn(each)
	}
	u.decoders.Put(d)
	return nil
}

// withWindow returns a coder, ready for the chunks of the model's version.
func (m *Model) withWindow(c *group.Coder) *group.Coder {
	if c.SetDialect(m.format.Groups); m.HasTimelines() {
		c.SetWindow(m.summary.Window)
	}
	return c
}

type chunkDecoder struct {
	reader entropy.Reader
	coder  *group.Coder
	group  unpacked
}

// each is decode for a chunk that is not loaded yet.
func (u *unpacker) each(c chunk, fn func(*unpacked)) error {
	data, err := u.load(c.blob)
	if err != nil {
		return err
	}
	return u.decode(c, data, fn)
}

// Flat returns the spans whose trees were given up.
func (m *Model) Flat() (*flat.Table, error) {
	return m.flat.get(func() (*flat.Table, error) {
		r, err := m.block(m.flatBlob)
		if err != nil || m.flatBlob.size == 0 {
			return &flat.Table{}, err
		}
		m.held.Add(30 * m.flatBlob.size)
		return flat.Decode(r, m.rows, m.old)
	})
}

// Usage decodes everything, and returns the bytes that each column takes.
func (m *Model) Usage() (entropy.Usage, error) {
	fresh, err := OpenAt(m.bare, m.read)
	if err != nil {
		return nil, err
	}
	if _, err := fresh.queryIndex.get(m.openQueryIndex); err != nil { // which must not be measured
		return nil, err
	}
	fresh.usage = entropy.Usage{"index": float64(m.summary.Bytes["index"]), "names": float64(m.summary.Bytes["names"])}
	for s, err := range fresh.services("") {
		if err == nil {
			_, err = s.Values()
		}
		if err == nil {
			_, err = s.Timeline()
		}
		if err != nil {
			return nil, err
		}
		if s == s.serviceRange.services[0] {
			fresh.usage["attributes/words"] += float64(s.serviceRange.wordBlob.size)
		}
	}
	if _, err = fresh.Flat(); err == nil {
		err = fresh.Profiles("", func(string, time.Time, *stacks.Series) {})
	}
	if err != nil {
		return nil, err
	}
	u, err := fresh.newUnpacker()
	for i := 0; err == nil && i < len(m.chunks); i++ {
		err = u.each(m.chunks[i], func(*unpacked) {})
	}
	fresh.usage["names"] -= fresh.usage["rows"] + fresh.usage["timelines"]
	return fresh.usage, err
}
