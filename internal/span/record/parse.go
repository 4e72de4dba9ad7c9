package record

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// Parser validates requests. It is safe for concurrent use.
type Parser struct {
	roles       roles
	added       []byte // the entry of span.AddedPair, if any
	dropKeys    map[string]bool
	dropLengths uint64 // bit n%64 is set if a dropped key has n bytes
}

// NewParser returns a parser that leaves out the attributes with these keys,
// wherever they are. The service's name cannot be dropped. It makes dimensions of the keys that follow.
func NewParser(dropKeys []string, dimensions ...string) *Parser {
	p := &Parser{roles: newRoles(dimensions), dropKeys: map[string]bool{}}
	if added := span.AddedPair(dimensions); added != nil {
		p.added = pairEntry(added)
		p.added[0] |= hiddenBit
	}
	for _, key := range dropKeys {
		if key != "" && key != keyServiceName {
			p.dropKeys[key] = true
			p.dropLengths |= 1 << (len(key) % 64)
		}
	}
	return p
}

func (p *Parser) drops(key []byte) bool {
	return p.dropLengths&(1<<(len(key)&63)) != 0 && p.dropKeys[string(key)]
}

const keyServiceName = "service.name"

// Traces walks an ExportTraceServiceRequest. It fails only on a request that is malformed or past a limit,
// and would fail again. Most attributes of spans are left to Encoder.Encode, which checks those that it does not know.
//
// The batch has no credentials that package redact knows. It leaves the request as it is: see Batch.Request.
func (p *Parser) Traces(request []byte) (*Batch, error) {
	return p.TracesCharged(request, func(int) error { return nil })
}

// TracesCharged is Traces that calls charge with the size of each copy of the request before making it, and fails if that does.
func (p *Parser) TracesCharged(request []byte, charge func(bytes int) error) (*Batch, error) {
	clean := cleanTextsPool.Get()
	sent := p.walk(request, clean, false)
	cleanTextsPool.Put(clean)
	if err := sent.err; err != nil {
		sent.Release()
		return nil, err
	}
	sent.identify(true) // as spans may differ only in a credential
	b, hasFormer := sent.Batch, sent.dependsOnBlanking()
	if len(sent.edits) > 0 {
		defer sent.Release()
		b = sent.rewrite(charge).Batch
		b.digest = sent.digest
		for i := range min(len(b.spans), len(sent.spans)) { // they differ only after an error
			b.spans[i].content = sent.spans[i].content
		}
	}
	if b.err == nil && hasFormer {
		b.err = p.findFormer(b, sent.Batch, charge)
	}
	if err := b.err; err != nil {
		b.Release()
		return nil, err
	}
	b.linkTraces()
	b.keepSamples()
	return b, nil
}

// walk reads a request into a new batch. It looks for credentials unless clean is nil.
func (p *Parser) walk(request []byte, clean *cleanTexts, byFormer bool) walk {
	w := walk{Batch: batches.Get(), Parser: p, clean: clean, byFormer: byFormer}
	w.buf, w.Batch.roles, w.Batch.added, w.pooled = request, p.roles, p.added, textLists.Get()
	if w.attrs = *w.pooled; len(request) > math.MaxInt32 {
		w.fail("%w: the request is over 2 GiB", ErrLimit)
	}
	for pos, end := 0, len(request); pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgRequest, pos, end); num == 1 {
			w.resourceSpans(from, pos)
		}
	}
	if w.lacksIDs && byFormer { // c298602d blanked dropped values too, before it hashed them
		for _, x := range w.unscreened {
			w.screenAttribute(int(x.from), int(x.to))
		}
	}
	return w
}

// walk is the state of one parse. Its methods take the range of one message.
// Fields may come in any order: the Collector writes them last to first.
type walk struct {
	*Batch
	*Parser
	scoped     []text // its attributes and its name
	scopeBytes int    // so far, for MaxScopeBytes
	madeAttrs  int    // how many of attrs stand for other parts of spans, and so count for no limit
	screened   int    // how many of attrs have been searched for credentials
	lacksIDs   bool   // some span does
	clean      *cleanTexts
	sawBlank   bool // see hashContents
	byFormer   bool // it blanks as c298602d did
	edits      []edit
	places     []redact.Place // in the present text
	growth     int            // of the request, by its edits
	unscreened []extent       // KeyValues whose keys are dropped

	// Of the present span.
	eventNames [MaxEventNames]extent
	events     int
	exception  extent
	omitted    extent // see span.KeyOmitted
}

// undo removes the spans and attributes that follow so many.
func (w *walk) undo(spans, attrs int) {
	for _, t := range w.attrs[attrs:] {
		if t.note() >= ofScope {
			w.madeAttrs--
		}
	}
	w.spans, w.names, w.attrs = w.spans[:spans], w.names[:spans], w.attrs[:attrs]
}

func (w *walk) resourceSpans(start, end int) {
	spans, attrs := len(w.spans), len(w.attrs)
	scopes := fieldOldScopeSpans
	var g group
	w.screened = attrs
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		switch num, from, pos = w.next(msgResourceSpans, pos, end); num {
		case 1:
			w.resource(&g, attrs, from, pos)
		case 2:
			scopes = num
		}
	}
	w.screenAttributes(w.attrs[w.screened:])
	w.takeService(&g, attrs)
	g.serviceHash, g.attrs = xxh3.Hash(w.bytes(g.service)), w.endAttributes(attrs)
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		first, firstAttr := len(w.spans), len(w.attrs)
		if num, from, pos = w.next(msgResourceSpans, pos, end); num == scopes {
			if g.lacks |= w.scopeSpans(from, pos); len(w.spans) > first {
				w.scopes = append(w.scopes, scopeOf{between(start, end), between(from, pos), between(first, len(w.spans))})
			}
		} else if num == fieldOldScopeSpans { // a second copy, for old receivers
			w.scopeSpans(from, pos)
			for _, t := range w.attrs[firstAttr:] {
				w.read(&t)
			}
			w.undo(first, firstAttr)
		}
	}
	if g.spans = between(spans, len(w.spans)); g.spans.len() > 0 {
		w.groups = append(w.groups, g)
	} else {
		w.undo(spans, attrs)
	}
}

// resource reads that of a group, whose attributes start at first.
func (w *walk) resource(g *group, first, pos, end int) {
	for pos < end && w.err == nil {
		if pos = w.attributes(resourceAttributeTag, pos, end); pos == end {
			break
		}
		var num, from int
		field := pos
		switch num, from, pos = w.next(msgResource, pos, end); num {
		case 1:
			if w.attribute(field, from, pos); w.crowded() {
				w.screenAttributes(w.attrs[w.screened:])
				w.takeService(g, first)
				w.thin(first)
			}
		case 3:
			w.check(msgEntityRef, 0, from, pos)
		}
	}
}

// takeService removes service.name from the attributes from first on, and gives the group its first value.
func (w *walk) takeService(g *group, first int) {
	if w.err != nil {
		return
	}
	kept := w.attrs[:first]
	for _, t := range w.attrs[first:] {
		if a := w.read(&t); string(w.key(a)) != keyServiceName {
			kept = append(kept, t)
		} else if a.typ == span.TypeString && g.service.len() == 0 {
			g.service = a.value
		}
	}
	w.attrs = kept
}

func (w *walk) scopeSpans(start, end int) (lacks lack) {
	var name extent
	w.scoped = w.scoped[:0]
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgScopeSpans, pos, end); num == 1 {
			w.scope(&name, from, pos)
		}
	}
	if name = w.made(madeScope, name); name.len() > 0 {
		w.scoped = append(w.scoped, w.text(name, madeScope))
	}
	size := 0
	for i := range w.scoped {
		size += w.scoped[i].extent().len()
	}
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgScopeSpans, pos, end); num == 2 {
			if w.scopeBytes+size > wholeScopeBytes && size > MaxResourceBytes {
				size, lacks = w.shortenScope()
			}
			w.span(from, pos)
			if w.scopeBytes += size; w.scopeBytes > MaxScopeBytes {
				w.fail("%w: the scopes' names and attributes, counted once for each span, are over %d MiB; send smaller batches", ErrLimit, MaxScopeBytes>>20)
			}
		}
	}
	return lacks
}

// shortenScope keeps what fits in MaxResourceBytes of the scope at hand, and returns its size. What bears on rows has the first claim, and then what is short.
func (w *walk) shortenScope() (size int, lacks lack) {
	var onRows, others []text
	for _, t := range w.scoped {
		if w.role(w.read(&t)).onRows() {
			onRows = append(onRows, t)
		} else {
			others = append(others, t)
		}
	}
	slices.SortStableFunc(others, func(a, b text) int { return a.extent().len() - b.extent().len() })
	for i, t := range append(onRows, others...) {
		if n := t.extent().len(); size+n <= MaxResourceBytes {
			size += n
			continue
		}
		w.scoped = slices.DeleteFunc(w.scoped, func(kept text) bool { return kept == t })
		if lacks |= lacksValues; i < len(onRows) {
			lacks |= lacksDimensions
		}
	}
	return size, lacks
}

func (w *walk) scope(name *extent, pos, end int) {
	for pos < end && w.err == nil {
		var num, from int
		field := pos
		switch num, from, pos = w.next(msgScope, pos, end); num {
		case 1:
			*name = between(from, pos)
			w.screenMessage(*name, redact.Name)
		case 3:
			w.screenAttribute(from, pos)
			if a := new(attr); w.keyValue(a, field, from, pos, 0) && len(w.scoped) < span.MaxScopeAttrs && pos-from <= maxTextBytes {
				w.scoped = append(w.scoped, w.text(between(from, pos), a.note+ofScope))
			}
		}
	}
}

func (w *walk) span(pos, end int) {
	if len(w.spans) == MaxSpans {
		w.fail("%w: the request has over %d spans; send smaller batches", ErrLimit, MaxSpans)
		return
	}
	w.spans = append(w.spans, parsedSpan{raw: between(pos, end)})
	s, first := &w.spans[len(w.spans)-1], len(w.attrs)
	w.events, w.exception, w.omitted, w.screened = 0, extent{}, extent{}, first
	var name, message, state extent
	var hasLinks bool
	for pos < end && w.err == nil {
		if pos = w.usualFields(s, &name, pos, end); pos == end {
			break
		}
		var num, from int
		field := pos
		switch num, from, pos = w.next(msgSpan, pos, end); num {
		case 1:
			s.trace = w.traceID(from, pos)
		case 2:
			s.id = w.spanID(from, pos)
		case 3:
			state = between(from, pos)
		case 4:
			s.parent = w.spanID(from, pos)
		case 5:
			name = between(from, pos)
		case 6:
			s.kind = enum(w.uvarint(from), span.KindConsumer)
		case 7:
			s.start = binary.LittleEndian.Uint64(w.buf[from:])
		case 8:
			s.end = binary.LittleEndian.Uint64(w.buf[from:])
		case 9:
			if w.attribute(field, from, pos); w.crowded() {
				w.screenAttributes(w.attrs[w.screened:])
				w.thin(first)
			}
		case 11:
			w.event(from, pos)
		case 13:
			hasLinks = true
			w.check(msgLink, 4, from, pos)
		case 15:
			w.status(s, &message, from, pos)
		case 16:
			s.flags = parentFlags(binary.LittleEndian.Uint32(w.buf[from:]))
		}
	}
	if hasLinks && s.kind == span.KindServer && w.linksInTrace(s) {
		s.flags |= span.LinksInTrace
	}
	w.screenAttributes(w.attrs[w.screened:])
	w.attrs, w.madeAttrs = append(w.attrs, w.scoped...), w.madeAttrs+len(w.scoped)
	if message.len()|w.events|w.exception.len()|w.omitted.len() > 0 {
		w.addMade(madeStatus, w.made(madeStatus, message))
		for _, name := range w.eventNames[:w.events] {
			w.addMade(madeEvent, name)
		}
		w.addMade(madeException, w.exception)
		w.addMade(madeOmitted, w.omitted)
	}
	if state.len() > 0 {
		text := w.bytes(state)
		from, to := span.Threshold(unsafe.String(&text[0], len(text)))
		w.addMade(madeThreshold, w.made(madeThreshold, between(int(state.from)+from, int(state.from)+to)))
	}
	w.lacksIDs = w.lacksIDs || s.lacksIDs()
	s.attrs, w.names = w.endAttributes(first), append(w.names, w.text(name, plain))
	w.screenText(name, w.names[len(w.names)-1].ident, redact.Name)
}

// usualFields reads a span's fields from pos on, for as long as they have the
// usual sizes, and returns where it stopped.
func (w *walk) usualFields(s *parsedSpan, name *extent, pos, end int) int {
	for {
		if pos+2 > end || pos+18 > len(w.buf) {
			return pos
		}
		f, next := (*[18]byte)(w.buf[pos:]), pos
		switch size := int(f[1]); f[0] >> 3 {
		case 1:
			if f[0] == 1<<3|2 && size == 16 && pos+18 <= end {
				s.trace, next = span.TraceID(f[2:]), pos+18
			}
		case 2:
			if f[0] == 2<<3|2 && size == 8 && pos+10 <= end {
				s.id, next = binary.BigEndian.Uint64(f[2:]), pos+10
			}
		case 4:
			if f[0] == 4<<3|2 && size == 8 && pos+10 <= end {
				s.parent, next = binary.BigEndian.Uint64(f[2:]), pos+10
			}
		case 5:
			if f[0] == 5<<3|2 && size < 0x80 && pos+2+size <= end {
				*name, next = between(pos+2, pos+2+size), pos+2+size
			}
		case 6:
			if f[0] == 6<<3 && size <= int(span.KindConsumer) {
				s.kind, next = span.Kind(size), pos+2
			}
		case 7:
			if f[0] == 7<<3|1 && pos+9 <= end {
				s.start, next = load(f[1:]), pos+9
			}
		case 8:
			if f[0] == 8<<3|1 && pos+9 <= end {
				s.end, next = load(f[1:]), pos+9
			}
		case 9:
			next = w.attributes(spanAttributeTag, pos, end)
		case 15:
			if f[0] == 15<<3|2 && size == 0 { // an empty status
				next = pos + 2
			}
		case 16:
			if f[0] == 16<<3|5 && size == 1 && pos+6 <= end {
				s.flags, next = parentFlags(binary.LittleEndian.Uint32(f[2:])), pos+6
			}
		}
		if next == pos {
			return pos
		}
		pos = next
	}
}

func (w *walk) tooManyAttributes() {
	w.fail("%w: the request has over %d attributes; send smaller batches", ErrLimit, MaxAttributes)
}

func (w *walk) status(s *parsedSpan, message *extent, pos, end int) {
	for pos < end {
		var num, from int
		switch num, from, pos = w.next(msgStatus, pos, end); num {
		case 2:
			*message = between(from, pos)
			w.screenMessage(*message, redact.Ordinary)
		case 3:
			s.status = enum(w.uvarint(from), span.StatusError)
		}
	}
}

func (w *walk) event(pos, end int) {
	var name, exception, ownKey extent
	for pos < end && w.err == nil {
		var num, from int
		field := pos
		switch num, from, pos = w.next(msgEvent, pos, end); num {
		case 2:
			name = between(from, pos)
			w.screenMessage(name, redact.Name)
		case 3:
			var a attr
			w.screenAttribute(from, pos)
			switch {
			case !w.keyValue(&a, field, from, pos, 0):
			case exception.len() == 0 && a.typ == span.TypeString && string(w.key(&a)) == span.KeyExceptionType:
				exception = a.value
			case ownKey.len() == 0 && !span.IsEventKey(w.string(int(a.key), int(a.key)+int(a.keyLen))):
				ownKey = a.keyExtent()
			}
		}
	}
	if ownKey.len() > 0 && slices.Contains(span.ConventionalEvents, w.string(int(name.from), int(name.to))) {
		w.omitted = ownKey
	}
	if exception.len() > 0 && string(w.bytes(name)) == "exception" {
		w.exception = w.made(madeException, exception)
	}
	same := func(other extent) bool { return bytes.Equal(w.bytes(name), w.bytes(other)) }
	if name = w.made(madeEvent, name); name.len() > 0 && w.events < MaxEventNames && !slices.ContainsFunc(w.eventNames[:w.events], same) {
		w.eventNames[w.events] = name
		w.events++
	}
}

// check validates a message of which nothing is kept. Its attributes, if it
// has any, are in field attrs.
func (w *walk) check(m *message, attrs, pos, end int) {
	for pos < end && w.err == nil {
		var num, from int
		field := pos
		switch num, from, pos = w.next(m, pos, end); {
		case w.err != nil:
		case num == attrs:
			w.screenAttribute(from, pos)
			w.keyValue(new(attr), field, from, pos, 0)
		case m == msgLink && num == 1:
			w.traceID(from, pos)
		case m == msgLink && num == 2:
			w.spanID(from, pos)
		}
	}
}

func (w *walk) traceID(from, to int) (id span.TraceID) {
	if to-from == len(id) {
		return span.TraceID(w.buf[from:to])
	}
	if to != from {
		w.fail("at byte %d, a trace id has %d bytes and must have 16", from, to-from)
	}
	return id
}

func (w *walk) spanID(from, to int) uint64 {
	if to-from == 8 {
		return binary.BigEndian.Uint64(w.buf[from:])
	}
	if to != from {
		w.fail("at byte %d, a span id has %d bytes and must have 8", from, to-from)
	}
	return 0
}

// enum reads a 32-bit enumeration. A value that OTLP does not define is zero.
func enum[T ~uint8](v uint64, last T) T {
	if uint32(v) > uint32(last) {
		return 0
	}
	return T(v)
}

func parentFlags(otlp uint32) span.Flags {
	const knownAndRemote = 8 // the first of those two bits
	return [4]span.Flags{1: span.LocalParent, 3: span.RemoteParent}[otlp>>knownAndRemote&3]
}
