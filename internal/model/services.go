package model

import (
	"encoding/binary"
	"math"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/legacy"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
)

// A service range is the part of a file that holds one range's services: a directory,
// and the blobs that it refers to. The range's Merger makes it whole.
type serviceRange struct {
	directory, blobs []byte
	format           legacy.Format // of the file
}

// add appends a service.
func (sh *serviceRange) add(rows *names.Stored, timeline, attrs []byte, profiles stacks.Block, labels stacks.VersionLabels) {
	if sh.directory = rows.Append(sh.directory); !sh.format.NoDimensions {
		layout, body := values.Halves(attrs)
		sh.directory, attrs = codec.AppendBytes(sh.directory, layout), body
	}
	if !sh.format.NoTimelines {
		sh.directory = codec.AppendBytes(sh.directory, timeline)
	}
	if !sh.format.NoVersionLabels {
		sh.directory = append(sh.directory, byte(labels))
	}
	for _, blob := range [][]byte{attrs, profiles.Symbols, profiles.Data} {
		sh.directory = put(sh.directory, &sh.blobs, blob)
	}
}

// put appends a blob, and its length and checksum to dst.
func put(dst []byte, blobs *[]byte, blob []byte) []byte {
	*blobs = append(*blobs, blob...)
	return reference(dst, blob)
}

// reference appends the length and checksum of a blob, which may be in parts.
func reference(dst []byte, blob ...[]byte) []byte {
	size := 0
	for _, part := range blob {
		size += len(part)
	}
	if dst = binary.AppendUvarint(dst, uint64(size)); size == 0 {
		return dst
	}
	return binary.LittleEndian.AppendUint32(dst, codec.Checksum(blob...))
}

// The two parts of a service whose tails can be trimmed, as indexes.
const (
	ofAttrs = iota
	ofStacks
)

// account is what a range tells AssembleHeads about one of its services.
type account struct {
	name           string
	rows           []uint64 // hashes, in order
	ops            []uint64 // the place in rows of each operation's first
	marks          uint16
	scale          int
	gaveUp         []string
	profileWindows []int64
	samples        uint64 // of profiles, as their encoding has them
	// Attribute values and CPU nanoseconds, and how many of each were trimmed.
	totals, trimmed [2]uint64
	// counted has the spans that were only counted, by window. The assembler sets it.
	counted map[int64]uint64
}

func (a *account) count(window int64, spans uint64) {
	if a.counted == nil {
		a.counted = map[int64]uint64{}
	}
	a.counted[window] += spans
}

func (a *account) lose(what string) {
	if !slices.Contains(a.gaveUp, what) {
		a.gaveUp = append(a.gaveUp, what)
	}
}

func (a *account) append(dst []byte) []byte {
	dst = append(binary.AppendUvarint(codec.AppendBytes(dst, a.name), uint64(a.marks)), byte(a.scale))
	for _, n := range slices.Concat(a.totals[:], a.trimmed[:], []uint64{a.samples, uint64(len(a.ops))}) {
		dst = binary.AppendUvarint(dst, n)
	}
	for _, first := range a.ops {
		dst = binary.AppendUvarint(dst, first)
	}
	dst = binary.AppendUvarint(dst, uint64(len(a.rows)))
	for _, hash := range a.rows {
		dst = binary.LittleEndian.AppendUint64(dst, hash)
	}
	dst = binary.AppendUvarint(dst, uint64(len(a.gaveUp)))
	for _, what := range a.gaveUp {
		dst = codec.AppendBytes(dst, what)
	}
	dst = binary.AppendUvarint(dst, uint64(len(a.profileWindows)))
	for _, window := range a.profileWindows {
		dst = binary.AppendVarint(dst, window)
	}
	return dst
}

func readAccount(r *codec.Reader) *account {
	a := &account{name: r.Text(), marks: uint16(r.Uvarint()), scale: int(r.Byte()),
		totals: [2]uint64{r.Uvarint(), r.Uvarint()}, trimmed: [2]uint64{r.Uvarint(), r.Uvarint()}, samples: r.Uvarint()}
	for range r.Count() {
		a.ops = append(a.ops, r.Uvarint())
	}
	for range r.Count() {
		a.rows = append(a.rows, r.Uint64())
	}
	if !slices.IsSorted(a.ops) || len(a.ops) > 0 != (len(a.rows) > 0) || len(a.ops) > 0 && (a.ops[0] > 0 || a.ops[len(a.ops)-1] >= uint64(len(a.rows))) {
		r.Fail("operations that do not match their rows")
	}
	for range r.Count() {
		a.gaveUp = append(a.gaveUp, r.Text())
	}
	for range r.Count() {
		a.profileWindows = append(a.profileWindows, r.Varint())
	}
	return a
}

// appendServices appends the accounts of the range's services, the bytes of their attributes and stacks, and the range's
// directory. It also returns the range's blobs.
func (m *Merger) appendServices(dst []byte, p *plan) (_, blobs []byte) {
	var list []string
	for _, s := range m.order {
		list = append(list, s.Name)
	}
	attrs, reports := m.encodeValues(p)
	var sh serviceRange
	if len(list) > 0 {
		sh.directory = put(codec.AppendBytes(nil, text.Append(nil, list)), &sh.blobs, attrs.Words)
	}
	attrBytes, stackBytes := len(sh.blobs), 0
	dst = binary.AppendUvarint(dst, uint64(len(m.order)))
	for i, s := range m.order {
		d, report := p.of(s.hash), reports[i]
		rows := m.stored(s, ladder[d.step].fold)
		a := rows.account
		a.name, a.marks, a.scale, a.gaveUp = s.Name, s.marks, m.scale(p, s.hash), slices.Concat(report.GaveUp, a.gaveUp)
		a.totals[ofAttrs], a.trimmed[ofAttrs] = report.Values, report.Trimmed
		profiles := m.stacks.Encode(s.Name, ladder[d.step].stacks, p.weight)
		a.addProfiles(profiles)
		sh.add(rows.Stored, s.timeline.encode(m.cfg.Window), attrs.Blocks[i], profiles, stacks.VersionLabels(s.marks>>versionLabelsAt))
		attrBytes, stackBytes, dst = attrBytes+len(attrs.Blocks[i]), stackBytes+len(profiles.Symbols)+len(profiles.Data), a.append(dst)
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(attrBytes)), uint64(stackBytes))
	return binary.AppendUvarint(codec.AppendBytes(dst, sh.directory), uint64(len(sh.blobs))), sh.blobs
}

func (a *account) addRows(f *names.Folded) {
	rows := f.Rows()
	a.rows = make([]uint64, 0, len(rows))
	for i, row := range rows {
		if i == 0 || row.Op.Hash != rows[i-1].Op.Hash {
			a.ops = append(a.ops, uint64(i))
		}
		a.rows = append(a.rows, row.Hash)
		loss := f.Loss(row.Op)
		for what, lost := range [...]bool{loss == names.Merged, loss&names.MayBeLow != 0, row.Unknown && row.Op.Service != names.OtherServices} {
			if lost {
				a.lose([...]string{GaveUpIDs, GaveUpNames, GaveUpDimensions}[what])
			}
		}
	}
}

func (a *account) addProfiles(b stacks.Block) {
	if len(b.Data) == 0 {
		return
	}
	series, _ := stacks.Totals(b.Data) // it was encoded just now
	for _, s := range series {
		a.profileWindows = append(a.profileWindows, s.Window)
		a.totals[ofStacks], a.samples = stacks.Plus(a.totals[ofStacks], s.Time()), stacks.Plus(a.samples, s.Samples)
	}
	a.trimmed[ofStacks] = uint64(min(math.Round(b.Report.Trimmed*float64(a.totals[ofStacks])), math.Nextafter(stacks.Full, 0)))
	if b.Report.Coarsened {
		a.gaveUp = append(a.gaveUp, GaveUpStacks)
	}
}
