package text

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
)

// Section is one blob, and where it lies in a file.
type Section struct {
	Key  string // the same for the same list in every file
	From int
	Blob []byte
	// Number orders the sections of a base, which a diff names by their places in that order.
	// The center is upgraded before the regions, so that order must be the same in every release.
	Number int
}

func (s Section) to() int { return s.From + len(s.Blob) }

// File is the blobs in a file of any format, without its other bytes.
type File struct {
	Size     int
	Sections []Section // in order, and they must not overlap
}

var (
	colSections = entropy.NewColumn("diff/sections", 1)
	colGap      = entropy.NewColumn("diff/bytes before", 1)
	colBase     = entropy.NewColumn("diff/base list", 1)
	colNames    = entropy.NewColumn("diff/names", 1)
	colSource   = entropy.NewColumn("diff/source", 4)
	colCommon   = entropy.NewColumn("diff/common name", 1)
	colShared   = entropy.NewColumn("diff/shared", 1)
	colOwn      = entropy.NewColumn("diff/new name", 1)
)

// Where a name comes from.
const (
	spelled  = iota
	inCommon // the diff's list of names that several blobs have gained
	inBase   // plus the number of names to skip, in the base's blob of the same key
)

const (
	// A diff has up to this many parts, which are made and patched in parallel.
	maxParts  = 8
	partBytes = 1 << 20 // of blobs, at least
	maxFile   = 1 << 31
)

// blob returns the i-th blob, or an empty one if i is -1.
// asBase returns the file with its sections in order of number.
func (f File) asBase() File {
	return File{f.Size, slices.SortedStableFunc(slices.Values(f.Sections), func(a, b Section) int { return a.Number - b.Number })}
}

func (f File) blob(i int) []byte {
	if i < 0 {
		return nil
	}
	return f.Sections[i].Blob
}

// change is how one blob differs from the base's.
type change struct {
	Section
	base    int      // the base's section, or -1
	sources []uint32 // for each name; spelled if it is in gained
	gained  []gain
}

type gain struct {
	name   string
	hash   uint64
	number int32 // the same for equal names, once commonNames has run
	shared int   // with the name before it
}

func inParallel(n int, fn func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(background.Cores())
	for i := range n {
		group.Go(func() (err error) {
			background.Do(func() { err = fn(i) })
			return err
		})
	}
	return group.Wait()
}

// Diff returns file's blobs, with references in place of the names that old has under the same key.
func Diff(old, file File) ([]byte, error) {
	old = old.asBase()
	parts := plan(old, file)
	err := inParallel(len(parts), func(i int) error {
		var before, after Decoder
		for j := range parts[i] {
			c := &parts[i][j]
			had, err := before.decode(old.blob(c.base))
			has, err2 := after.decode(c.Blob)
			if err = cmp.Or(err, err2); err != nil {
				return err
			}
			c.compare(had, has)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	common, places := commonNames(parts)
	blocks, starts := make([][]byte, len(parts)), make([]int, len(parts)+1)
	for i, part := range parts {
		starts[i+1] = part[len(part)-1].to()
	}
	_ = inParallel(len(parts), func(i int) error {
		blocks[i] = writePart(parts[i], starts[i], places)
		return nil
	})
	diff := binary.AppendUvarint(codec.AppendBytes(nil, Append(nil, common)), uint64(len(parts)))
	for i := range parts {
		diff = binary.AppendUvarint(codec.AppendBytes(diff, blocks[i]), uint64(starts[i+1]-starts[i]))
	}
	return binary.AppendUvarint(diff, uint64(file.Size-starts[len(parts)])), nil
}

// within returns the sections that begin in a stretch of the file.
func (f File) within(from, size int) []Section {
	at := func(offset int) int {
		return sort.Search(len(f.Sections), func(i int) bool { return f.Sections[i].From >= offset })
	}
	return f.Sections[at(from):at(from+size)]
}

// RestBytes returns the length of the Rest of a stretch.
func (f File) RestBytes(from, size int) int {
	for _, s := range f.within(from, size) {
		size -= len(s.Blob)
	}
	return size
}

// Rest returns the bytes of a stretch of the file that are not in blobs, which a diff leaves out. No blob may cross its ends.
func (f File) Rest(from int, stretch []byte) []byte {
	sections := f.within(from, len(stretch))
	if len(sections) == 0 {
		return stretch
	}
	rest, at := make([]byte, 0, f.RestBytes(from, len(stretch))), 0
	for _, s := range sections {
		rest, at = append(rest, stretch[at:s.From-from]...), s.to()-from
	}
	return append(rest, stretch[at:]...)
}

// plan pairs file's blobs with old's, and splits them into parts of about equal size.
func plan(old, file File) (parts [][]change) {
	sections, total := map[string]int{}, 0
	for i, s := range old.Sections {
		sections[s.Key] = i + 1
	}
	for _, s := range file.Sections {
		total += len(s.Blob)
	}
	room := 0
	for _, s := range file.Sections {
		if room <= 0 {
			parts = append(parts, nil)
			room = max(total/maxParts+1, partBytes)
		}
		room -= len(s.Blob)
		parts[len(parts)-1] = append(parts[len(parts)-1], change{Section: s, base: sections[s.Key] - 1})
	}
	return parts
}

func (c *change) compare(had, has []string) {
	c.sources = make([]uint32, len(has))
	skip := 0
	for i, name := range has {
		order := 1
		for ; skip < len(had); skip++ {
			if order = strings.Compare(had[skip], name); order >= 0 {
				break
			}
		}
		if order == 0 {
			c.sources[i], had, skip = uint32(inBase+skip), had[skip+1:], 0
		} else {
			c.gained = append(c.gained, gain{strings.Clone(name), xxh3.HashString(name), 0, Shared(has[max(i-1, 0)], name) * min(i, 1)})
		}
	}
}

// commonNames returns the names that were gained more than once, sorted, and each
// one's place plus one by gain.number. Should two names share a hash, Patch fails.
func commonNames(parts [][]change) (common []string, places []int32) {
	var repeated []*gain
	numbers, size := map[uint64]int32{}, 0
	for _, c := range slices.Concat(parts...) {
		for i := range c.gained {
			g := &c.gained[i]
			n, seen := numbers[g.hash]
			if !seen {
				n = int32(len(places))
				places = append(places, 0)
				numbers[g.hash] = n
			} else if places[n] == 0 && size+len(g.name) <= maxBytes {
				places[n] = 1
				repeated = append(repeated, g)
				size += len(g.name)
			}
			g.number = n
		}
	}
	slices.SortFunc(repeated, func(a, b *gain) int { return strings.Compare(a.name, b.name) })
	for _, g := range repeated {
		common = append(common, g.name)
		places[g.number] = int32(len(common))
	}
	return common, places
}

func writePart(part []change, at int, places []int32) []byte {
	w, lastBase := entropy.NewWriter(), 0
	w.Count(colSections, len(part))
	for _, c := range part {
		w.Uint(colGap, uint64(c.From-at))
		w.Int(colBase, int64(c.base-lastBase))
		c.write(w, places)
		at, lastBase = c.to(), c.base
	}
	return w.Finish(nil)
}

func (c *change) write(w *entropy.Writer, places []int32) {
	w.Count(colNames, len(c.sources))
	gained, lastSource, lastCommon := c.gained, 0, 0
	for _, source := range c.sources {
		var g gain
		var at int
		if source == spelled {
			g, gained = gained[0], gained[1:]
			if at = int(places[g.number]) - 1; at >= lastCommon {
				source = inCommon
			}
		}
		w.Uint(colSource.In(lastSource), uint64(source))
		lastSource = int(source)
		switch source {
		case inCommon:
			w.Uint(colCommon, uint64(at-lastCommon))
			lastCommon = at
		case spelled:
			w.Uint(colShared, uint64(g.shared))
			w.Text(colOwn, g.name[g.shared:])
		}
	}
}
