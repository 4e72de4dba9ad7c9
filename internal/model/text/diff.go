package text

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"tracefold/internal/codec"
	"tracefold/internal/entropy"
)

// Section is where one blob lies in a file.
type Section struct {
	Key      string // the same for the same list in every file
	From, To int
}

// File is bytes of any format, some of which are blobs.
type File struct {
	Bytes    []byte
	Sections []Section // must not overlap
}

var (
	colSections = entropy.NewColumn("diff/sections", 1)
	colGap      = entropy.NewColumn("diff/bytes before", 1)
	colBase     = entropy.NewColumn("diff/base list", 1)
	colNames    = entropy.NewColumn("diff/names", 1)
	colSource   = entropy.NewColumn("diff/source", 4)
	colKnown    = entropy.NewColumn("diff/known name", 1)
	colShared   = entropy.NewColumn("diff/shared", 1)
	colOwn      = entropy.NewColumn("diff/new name", 1)
)

// Where a name comes from.
const (
	spelled   = iota
	elsewhere // another list of the base
	sameList  // plus the number of that list's names to skip
)

// base is the names that both ends have.
type base struct {
	lists [][]string // by section; the last is empty
	all   []string   // sorted, each once
}

func readBase(f File) (*base, error) {
	b := &base{}
	seen := map[string]struct{}{}
	for _, s := range f.Sections {
		names, err := Decode(f.Bytes[s.From:s.To])
		if err != nil {
			return nil, err
		}
		b.lists = append(b.lists, names)
		for _, name := range names {
			if _, ok := seen[name]; !ok {
				seen[name], b.all = struct{}{}, append(b.all, name)
			}
		}
	}
	b.lists = append(b.lists, nil)
	slices.Sort(b.all)
	return b, nil
}

// Diff returns file with each name that old holds replaced by a reference.
func Diff(old, file File) ([]byte, error) {
	b, err := readBase(old)
	if err != nil {
		return nil, err
	}
	listOf := map[string]int{}
	for i, s := range old.Sections {
		listOf[s.Key] = i
	}
	w := entropy.NewWriter()
	w.Count(colSections, len(file.Sections))
	var rest []byte
	at, lastList := 0, 0
	for _, s := range slices.SortedFunc(slices.Values(file.Sections), func(a, b Section) int { return cmp.Or(a.From-b.From, a.To-b.To) }) {
		names, err := Decode(file.Bytes[s.From:s.To])
		if err != nil {
			return nil, err
		}
		list, ok := listOf[s.Key]
		if !ok {
			list = len(old.Sections)
		}
		w.Uint(colGap, uint64(s.From-at))
		w.Int(colBase, int64(list-lastList))
		b.writeNames(w, names, b.lists[list])
		rest, at, lastList = append(rest, file.Bytes[at:s.From]...), s.To, list
	}
	diff := binary.LittleEndian.AppendUint32(nil, codec.Checksum(file.Bytes))
	diff = codec.AppendBytes(diff, w.Finish(nil))
	return append(append(diff, rest...), file.Bytes[at:]...), nil
}

func (b *base) writeNames(w *entropy.Writer, names, old []string) {
	w.Count(colNames, len(names))
	last, lastSource, lastKnown := "", 0, 0
	for _, name := range names {
		skip := 0
		for skip < len(old) && old[skip] < name {
			skip++
		}
		source, known := sameList+skip, 0
		if skip < len(old) && old[skip] == name {
			old = old[skip+1:]
		} else if at, found := slices.BinarySearch(b.all, name); found && at >= lastKnown {
			source, known = elsewhere, at
		} else {
			source = spelled
		}
		w.Uint(colSource.In(lastSource), uint64(source))
		switch source {
		case elsewhere:
			w.Uint(colKnown, uint64(known-lastKnown))
			lastKnown = known
		case spelled:
			shared := Shared(last, name)
			w.Uint(colShared, uint64(shared))
			w.Text(colOwn, name[shared:])
		}
		last, lastSource = name, source
	}
}

func (b *base) readNames(r *entropy.Reader, old []string) []string {
	names := make([]string, r.Count(colNames))
	last, source, known, total := "", 0, 0, 0
	for i := range names {
		switch source = r.Below(colSource.In(source), sameList+len(old)); source {
		case spelled:
			last = last[:r.Below(colShared, len(last)+1)] + r.Text(colOwn)
		case elsewhere:
			if known += r.Below(colKnown, len(b.all)-known); r.Err() == nil {
				last = b.all[known]
			}
		default:
			last, old = old[source-sameList], old[source-sameList+1:]
		}
		if total += len(last); total > maxBytes {
			r.Fail("too long a list of names")
		}
		if r.Err() != nil {
			return nil
		}
		names[i] = last
	}
	return names
}

// Patch returns the file that Diff was given. It fails if old is another file
// than Diff's, or if this build compresses names to other bytes than the build
// that made the file.
func Patch(old File, diff []byte) ([]byte, error) {
	in := codec.NewReader(diff)
	checksum, r := in.Uint32(), entropy.NewReader(in.Bytes())
	b, err := readBase(old)
	if err != nil {
		return nil, err
	}
	var file []byte
	list := 0
	for range r.Count(colSections) {
		file = append(file, in.Take(r.Below(colGap, in.Len()+1))...)
		if list += int(r.Int(colBase)); list < 0 || list >= len(b.lists) || len(file) > maxFile {
			r.Fail("a list that the base does not have")
		}
		if r.Err() != nil {
			break
		}
		file = Append(file, b.readNames(r, b.lists[list]))
	}
	file = append(file, in.Take(in.Len())...)
	if err := cmp.Or(in.Err(), r.Err()); err != nil {
		return nil, err
	}
	if codec.Checksum(file) != checksum {
		return nil, fmt.Errorf("%w: the patched file's checksum does not match", codec.ErrCorrupt)
	}
	return file, nil
}

// maxFile is the largest file that Patch builds.
const maxFile = 1 << 31
