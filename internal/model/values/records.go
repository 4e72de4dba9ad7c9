package values

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// An owner reads records a batch at a time. Most variables are an alias, which takes one look-up. The others, the long ones,
// are only listed by kind at first, and each list then has a loop of its own. No CPU can guess the kind of the next one.

// The kinds of long variables.
const (
	longSize = iota
	longDigest
	longText
	longNumber
	longKinds
)

const (
	batchRecords = 128
	maxLongs     = 2 * span.MaxAttrs // of one kind
	// spareCells follow each segment's, since readVariables takes eight at a time.
	spareCells = 7
)

// long is a variable whose cell is not filled in yet.
type long struct {
	word     uint64 // what follows in its record
	cell     *uint32
	form     *formReader
	at       uint32 // where the word begins in the batch's records
	variable uint16 // among its form's
	how      byte
}

// longs are those of the batch at hand.
type longs struct {
	records []byte
	tables  []*aliasTable // by place in shardReader.variables, and spareCells more
	byKind  [longKinds]struct {
		n   uint32
		all [maxLongs]long
	}
	variables int // that were read since the lists were empty
	most      int // that a list has had since forget

	texts [maxLongs][]byte     // of those of that kind
	words [maxLongs]parsedWord // likewise, of numbers
}

// take empties the list of a kind, and returns what it had.
func (l *longs) take(kind int) []long {
	list := &l.byKind[kind]
	n := int(list.n)
	list.n, l.most = 0, max(l.most, n)
	return list.all[:n]
}

// forget empties the lists, so that they keep no chunk or slot alive.
func (l *longs) forget() {
	for kind := range l.byKind {
		l.take(kind)
		clear(l.byKind[kind].all[:l.most])
	}
	clear(l.texts[:l.most])
	clear(l.words[:l.most])
	l.records, l.variables, l.most = nil, 0, 0
}

// longForms says of each long variable's byte what kind it is, and how many bytes follow. Those of a text begin with the number of the rest.
var longForms = func() (forms [256]struct{ kind, bytes, lengthMask, _ uint8 }) {
	for how := range forms {
		switch f := &forms[how]; how {
		case span.BySize:
			f.kind, f.bytes = longSize, 2
		case withDigest, withUnsampledDigest:
			f.kind, f.bytes = longDigest, digestBytes
		case span.ByText:
			f.kind, f.bytes, f.lengthMask = longText, 1, 0xff
		case withEarlierText, withEarlierText + 1, withEarlierText + 2, withEarlierText + 3:
			f.kind = longText
		default:
			f.kind, f.bytes = longNumber, uint8(3*bit(how == span.ByNumber))
		}
	}
	return forms
}()

// readSome reads the next few records of a chunk, and returns how many, or 0 if they are damaged. It first prefetches their forms and cells.
func (r *shardReader) readSome(chunk *records, most int) int {
	var room [batchRecords]*formReader
	forms := r.readForms(room[:min(most, len(room))], chunk)
	for _, f := range forms {
		prefetch.At(f.cells, int(f.filled)+2*prefetch.LineBytes/4)
		prefetch.At(f.cells, int(f.filled)+prefetch.LineBytes/4)
	}
	in, at := chunk.spans, 0
	r.longs.records = in
	for _, f := range forms {
		// At least padding bytes follow any place that is read at.
		fields := (*[padding]byte)(in[at : at+padding : at+padding])
		word := binary.LittleEndian.Uint64(fields[:])
		head := uint32(word) % (maxMoments << 16)
		otherCaller, otherResource := head/newCaller&1, head/newResource&1
		code := r.resource ^ (r.resource^binary.LittleEndian.Uint32(fields[3+4*otherCaller:])%span.MaxValues)&-otherResource
		f.caller ^= (f.caller ^ uint32(word>>24)) & -otherCaller
		r.resource, r.lastMoment = code, max(r.lastMoment, momentIn(head))
		at += int(3 + 4*otherCaller + 3*otherResource)
		if cell := int(f.filled); cell < len(f.cells)-spareCells && !f.service.shed {
			resource := &r.resources[code*0x9e3779b1>>24]
			*(*[variableCells]uint32)(f.cells[cell : cell+variableCells : cell+variableCells]) = [...]uint32{headCell: head, callerCell: f.caller, resourceCell: resource.id}
			r.longs.variables += int(f.variables)
			if (resource.code != code || resource.id == 0 || head%newTraceOfRow >= buckets || r.longs.variables > maxLongs) && !r.catchUp(f, resource) {
				return 0
			}
			for from := 0; from < int(f.variables) && at <= len(in)-padding; from += 8 {
				at = r.longs.readVariables(f, from, at)
			}
			f.filled += variableCells + f.variables
		} else {
			at = r.skipVariables(in, at, int(f.variables))
		}
		if at > len(in)-padding {
			return 0
		}
	}
	chunk.spans = in[at:]
	return len(forms) * bit(r.fillLongs())
}

// catchUp does what few spans need: it looks up the resource of a form's next one, and makes room for its long variables.
// It reports whether all is sound.
func (r *shardReader) catchUp(f *formReader, resource *codedValue) bool {
	if r.longs.variables > maxLongs {
		if !r.fillLongs() {
			return false
		}
		r.longs.variables = int(f.variables)
	}
	*resource = codedValue{r.resource, r.value(uint64(r.resource), f.service)}
	f.cells[f.filled+resourceCell] = resource.id
	return resource.id != 0 && f.cells[f.filled+headCell]%newTraceOfRow < buckets
}

// readForms reads those of a chunk's next records, and returns none if they are damaged.
func (r *shardReader) readForms(forms []*formReader, chunk *records) []*formReader {
	n, at, numbers, all := 0, 0, chunk.forms, r.forms
	for ; at < len(numbers) && n < len(forms); n++ {
		word := binary.LittleEndian.Uint64(numbers[at : at+8 : at+8]) // the records and the padding follow
		two := word >> 7 & 1
		number, size := word&0x7f|word>>1&0x3f80&-two, int(1+two)
		if word&0x8080 == 0x8080 {
			number, size = codec.WordUvarint(word)
		}
		if at += size; number >= uint64(len(all)) || at > len(numbers) {
			return nil
		}
		forms[n] = &all[number]
		prefetch.Of(forms[n])
	}
	chunk.forms = numbers[at:]
	return forms[:n]
}

// readVariables fills in the cells of up to eight variables of a form's next span, from some variable on. It lists the long ones,
// for which there must be room. It returns where they end, which is past the records if they are damaged.
func (l *longs) readVariables(f *formReader, from, at int) int {
	cell, table, n := int(f.filled)+variableCells+from, int(f.first)+from, int(f.variables)-from
	hows, to, of := (*[8]byte)(l.records[at:at+8:at+8]), (*[8]uint32)(f.cells[cell:cell+8:cell+8]), (*[8]*aliasTable)(l.tables[table:table+8:table+8])
	to[0], to[1], to[2], to[3] = of[0][hows[0]], of[1][hows[1]], of[2][hows[2]], of[3][hows[3]]
	rest := binary.LittleEndian.Uint64(hows[:]) & highs
	if n > 4 {
		to[4], to[5], to[6], to[7] = of[4][hows[4]], of[5][hows[5]], of[6][hows[6]], of[7][hows[7]]
	}
	n = min(n, 8)
	rest &= math.MaxUint64 >> (uint(64-8*n) % 64)
	for at += n; rest != 0 && at <= len(l.records)-padding; rest &= rest - 1 {
		i := bits.TrailingZeros64(rest) >> 3 & 7
		word, form := binary.LittleEndian.Uint64(l.records[at:at+8:at+8]), &longForms[hows[i]]
		list := &l.byKind[form.kind%longKinds]
		one := &list.all[list.n%maxLongs]
		one.word, one.cell, one.form, one.at, one.variable, one.how = word, &to[i], f, uint32(at), uint16(from+i), hows[i]
		list.n++
		at += int(form.bytes) + int(byte(word)&form.lengthMask)
	}
	return at
}

// aliasTable has a variable's value for each byte: that of the alias, or else the opaque one.
type aliasTable [256]uint32

// makeTables gives each of the variables its aliasTable, once all aliases are defined.
func (r *shardReader) makeTables() {
	r.tables.Reset()
	r.longs.tables = r.longs.tables[:0]
	made := map[variable]*aliasTable{}
	for _, v := range r.variables {
		t := made[v]
		if t == nil {
			t = &r.tables.Take(1)[0]
			for how := range t {
				t[how] = cmp.Or(r.aliases[v.aliases|uint16(how)], v.opaque)
			}
			made[v] = t
		}
		r.longs.tables = append(r.longs.tables, t)
	}
	for range spareCells {
		r.longs.tables = append(r.longs.tables, &noAliases)
	}
}

var noAliases aliasTable

// skipVariables is readVariables for a span that is passed over.
func (r *shardReader) skipVariables(in []byte, at, variables int) int {
	if r.longs.variables > 0 && !r.fillLongs() { // so that texts are remembered in order
		return len(in)
	}
	for last := len(in) - padding; variables > 0 && at <= last; variables -= 8 {
		hows := in[at:][:min(variables, 8)]
		at += len(hows)
		for _, how := range hows {
			from, form := at, longForms[how]
			if at += int(form.bytes) + int(in[at]&form.lengthMask); at > last {
				return at
			}
			if how == span.ByText { // another service may use it too
				r.remember(in[from+1 : at])
			}
		}
	}
	return at
}

func (r *shardReader) remember(text []byte) {
	r.texts[r.spelledTexts%remembered], r.spelledTexts = text, r.spelledTexts+1
}

// fillLongs fills in the cells of the long variables that are listed, and reports whether they are sound.
func (r *shardReader) fillLongs() bool {
	r.longs.variables = 0
	texts, numbers := r.longs.take(longText), r.longs.take(longNumber)
	for i := range numbers {
		r.codes.Prefetch(numbers[i].word % span.MaxValues)
	}
	r.prepareTexts(texts)
	r.prepareNumbers(numbers)
	r.fillSizes(r.longs.take(longSize))
	r.listDigests(r.longs.take(longDigest))
	return r.fillTexts(texts) && r.fillNumbers(numbers)
}

func (r *shardReader) variableOf(l *long) *variable {
	return &r.variables[l.form.first+uint32(l.variable)]
}

func (r *shardReader) fillSizes(sizes []long) {
	for i := range sizes {
		l := &sizes[i]
		k, n := r.keys[r.variableOf(l).key], uint16(l.word)
		if int(n) >= len(k.sizes) || k.sizes[n] == 0 {
			before := r.interned
			r.addSize(k, n)
			r.charge(l.form.service, before)
		}
		*l.cell = k.sizes[n]
	}
}

func (o *Owner) addSize(k *key, n uint16) {
	var text [8]byte
	binary.LittleEndian.PutUint64(text[:], uint64(n))
	o.interned += 4 * int64(max(int(n)+1-len(k.sizes), 0))
	k.sizes = reuse.Extend(k.sizes, int(n)+1)
	k.sizes[n] = o.internText(k, span.TypeInt, text[:], k.hashOf(span.TypeInt, false, text[:]))
}

// internText returns the place in o.values of a named value, which has some hash.
func (o *Owner) internText(k *key, typ span.Type, text []byte, hash uint64) uint32 {
	var room [128]byte
	word := append(append(codec.AppendBytes(room[:0], k.name), byte(typ)), text...)
	flipNumber(typ, word[len(word)-len(text):])
	return o.internWord(&parsedWord{hash: hash, key: k, typ: typ}, word)
}

func (r *shardReader) listDigests(digests []long) {
	for i := range digests {
		l := &digests[i]
		s := l.form.service
		s.addDigest(&r.digests, digested{l.cell, l.word, r.variableOf(l).opaque, l.how == withDigest})
		r.spans.take(&s.spans, int64(unsafe.Sizeof(digested{})))
	}
}

// prepareTexts finds each one's text, puts its hash in the place of its word, and prefetches what fillTexts will need.
func (r *shardReader) prepareTexts(texts []long) {
	for i := range texts {
		l, v := &texts[i], r.variableOf(&texts[i])
		text := r.texts[(l.how-withEarlierText)%remembered]
		if l.how == span.ByText {
			text = r.longs.records[l.at+1:][:byte(l.word)]
			r.remember(text)
		}
		l.word, r.longs.texts[i] = r.keys[v.key].hashOf(r.values[v.opaque].typ, false, text), text
		r.byDigest.Prefetch(span.ShortDigest(l.word))
	}
}

func (r *shardReader) fillTexts(texts []long) bool {
	for i, text := range r.longs.texts[:len(texts)] {
		l, v, before := &texts[i], r.variableOf(&texts[i]), r.interned
		typ := r.values[v.opaque].typ
		if !validValue(typ, text) {
			return false
		}
		*l.cell = r.internText(r.keys[v.key], typ, text, l.word)
		r.charge(l.form.service, before)
	}
	return true
}

// prepareNumbers puts the place of each one's spelling in that of its word, and prefetches what fillNumbers will need.
func (r *shardReader) prepareNumbers(numbers []long) {
	for i := range numbers {
		if l := &numbers[i]; l.how == span.ByNumber {
			l.word = uint64(r.codes.Find(l.word % span.MaxValues))
			s, word := &r.spelled[l.word], &r.longs.words[i]
			if *word = (parsedWord{}); s.id == 0 && s.tag == tagValue && s.body != nil && r.parse(word, s.body[5:], false, false) {
				r.byDigest.Prefetch(span.ShortDigest(word.hash))
			}
		}
	}
}

func (r *shardReader) fillNumbers(numbers []long) bool {
	for i := range numbers {
		l := &numbers[i]
		last := &l.form.numbered[l.variable%remembered]
		if l.how == span.ByNumber {
			*last = r.spelledValue(&r.spelled[l.word], &r.longs.words[i], l.form.service)
		}
		if *l.cell = *last; *last == 0 {
			return false
		}
	}
	return true
}
