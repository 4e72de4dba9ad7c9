package text

import (
	"cmp"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
)

// Draft is a file that has its blobs, and gaps for its Rest.
type Draft struct {
	Bytes []byte
	gaps  []gap
}

type gap struct {
	at, size int
	inRest   int
}

// InRest returns how much of the Rest lies before an offset of the file.
func (d *Draft) InRest(offset int) int {
	i := sort.Search(len(d.gaps), func(i int) bool { return d.gaps[i].at > offset })
	if i == 0 {
		return 0
	}
	g := d.gaps[i-1]
	return g.inRest + min(offset-g.at, g.size)
}

// Fill puts in b, which is at an offset of the Rest. What lies past the last gap is dropped.
func (d *Draft) Fill(offset int, b []byte) {
	first := sort.Search(len(d.gaps), func(i int) bool { return d.gaps[i].inRest+d.gaps[i].size > offset })
	for i := first; i < len(d.gaps) && len(b) > 0; i++ {
		g := d.gaps[i]
		n := copy(d.Bytes[g.at+offset-g.inRest:g.at+g.size], b)
		offset += n
		b = b[n:]
	}
}

// Patch returns a draft of the file that Diff was given, whose Rest has restBytes. The caller must
// check the whole file: it is wrong if old is another file than Diff's, or if this build
// compresses names to other bytes than the build that made the file.
func Patch(old File, diff []byte, restBytes int) (*Draft, error) {
	if len(diff) == 0 { // the Rest is all of the file
		return &Draft{make([]byte, restBytes), []gap{{size: restBytes}}}, nil
	}
	old, r := old.asBase(), codec.NewReader(diff)
	common, err := Decode(r.Bytes())
	type part struct {
		block    []byte
		from, to uint64
	}
	parts, end := make([]part, r.Count()), uint64(0)
	for i := range parts {
		block, n := r.Bytes(), min(r.Uvarint(), maxFile)
		parts[i], end = part{block, end, end + n}, end+n
	}
	size := end + min(r.Uvarint(), maxFile)
	// No real diff is this much smaller than its file, so damage cannot ask for much memory.
	if size > uint64(min(maxFile, 4*old.Size+1000*len(diff)+restBytes)) {
		r.Fail("a diff of too large a file")
	}
	if err = cmp.Or(err, r.Err()); err != nil {
		return nil, err
	}
	d, gaps := &Draft{Bytes: make([]byte, size)}, make([][]gap, len(parts))
	err = inParallel(len(parts), func(i int) (err error) {
		p := parts[i]
		gaps[i], err = patchPart(d.Bytes[:p.to], int(p.from), old, common, entropy.NewReader(p.block))
		return err
	})
	rest := 0
	for _, list := range append(gaps, []gap{{at: int(end), size: int(size - end)}}) {
		for _, g := range list {
			d.gaps = append(d.gaps, gap{g.at, g.size, rest})
			rest += g.size
		}
	}
	if rest != restBytes {
		r.Fail("a diff whose gaps do not fit the rest of the file")
	}
	if err = cmp.Or(err, r.Err()); err != nil {
		return nil, err
	}
	return d, nil
}

// patchPart writes blobs to file from at on, as far as they fit, and returns the gaps before them.
func patchPart(file []byte, at int, old File, common []string, r *entropy.Reader) (gaps []gap, _ error) {
	var d Decoder
	var names []string
	var blob []byte
	base := 0
	for range r.Count(colSections) {
		size := r.Below(colGap, len(file)-at+1)
		if base += int(r.Int(colBase)); base < -1 || base >= len(old.Sections) {
			r.Fail("a list that the base does not have")
		}
		if r.Err() != nil {
			break
		}
		had, err := d.decode(old.blob(base))
		if err != nil {
			return nil, err
		}
		names = readNames(r, names[:0], had, common)
		blob = Append(blob[:0], names)
		gaps = append(gaps, gap{at: at, size: size})
		at += size + copy(file[at+size:], blob)
	}
	return gaps, r.Err()
}

func readNames(r *entropy.Reader, names, had, common []string) []string {
	last, source, at, total := "", 0, 0, 0
	for range r.Count(colNames) {
		switch source = r.Below(colSource.In(source), inBase+len(had)); source {
		case spelled:
			last = last[:r.Below(colShared, len(last)+1)] + r.Text(colOwn)
		case inCommon:
			at += r.Below(colCommon, len(common)-at)
			if r.Err() == nil {
				last = common[at]
			}
		default:
			last, had = had[source-inBase], had[source-inBase+1:]
		}
		if total += len(last); total > maxBytes {
			r.Fail("too long a list of names")
		}
		if r.Err() != nil {
			return nil
		}
		names = append(names, last)
	}
	return names
}
