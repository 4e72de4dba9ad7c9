package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// Parser validates requests. It is safe for concurrent use.
type Parser struct {
	roles       roles
	added       []byte // the entry of span.AddedPair, if any
	dropKeys    map[string]bool
	dropLengths uint64                  // bit n%64 is set if a dropped key has n bytes
	only        func(span.TraceID) bool // see Only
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

// Only returns a parser that reads just the spans of some traces, which takes about half the time. Its batches are only good for Scrub and Extract.
func (p *Parser) Only(traces func(span.TraceID) bool) *Parser {
	narrow := *p
	narrow.only = traces
	return &narrow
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
	return p.TracesCharged(request, anyMemory)
}

// TracesCharged is Traces that calls charge with the size of each copy of the request before making it, and fails if that does.
// It charges for large tables too, but gives that back with a negative size before it returns.
func (p *Parser) TracesCharged(request []byte, charge func(bytes int) error) (*Batch, error) {
	return p.encoded(request, screenDistinct, charge, func(*Batch) error { return nil })
}

// Encoded is Traces followed by encode, which must be an Encoder's Encode. It is quicker than the two calls,
// as it need not look for credentials in the attributes and names that the encoder's dictionary has.
func (p *Parser) Encoded(request []byte, charge func(bytes int) error, encode func(*Batch) error) (*Batch, error) {
	return p.encoded(request, screenLater, charge, encode)
}

// screening is how a walk looks for credentials.
type screening uint8

const (
	screenLater    screening = iota // it leaves the attributes and names of spans to the encoder
	screenDistinct                  // it skips an attribute that it has seen, so it can only tell whether there is any
	screenEach                      // it finds every one
	screenNone                      // they have been taken out
)

// encoded tries a quick screening first, since few requests have a credential.
func (p *Parser) encoded(request []byte, quick screening, charge func(int) error, encode func(*Batch) error) (b *Batch, err error) {
	memory := &budget{charge: charge}
	defer memory.refund()
	for _, how := range [...]screening{quick, screenEach} {
		if b, err = p.traces(request, how, memory); err == nil {
			if err = encode(b); err == nil && !b.unscreened {
				return b, nil
			}
			b.Release()
		}
		if err != nil && !errors.Is(err, errNeedsCare) {
			break
		}
	}
	return nil, err
}

func (p *Parser) traces(request []byte, how screening, memory *budget) (*Batch, error) {
	sent := p.walk(request, how, false, memory)
	if how != screenEach && sent.err == nil && (len(sent.edits) > 0 || sent.dependsOnBlanking()) { // former fingerprints need every edit
		sent.fail("%w", errNeedsCare)
	}
	if err := sent.err; err != nil {
		sent.Release()
		return nil, err
	}
	sent.identify(true) // as spans may differ only in a credential
	b, hasFormer := sent.Batch, sent.dependsOnBlanking()
	if len(sent.edits) > 0 {
		defer sent.Release()
		b = sent.rewrite().Batch
		b.digest = sent.digest
		for i := range min(len(b.spans), len(sent.spans)) { // they differ only after an error
			b.spans[i].content = sent.spans[i].content
		}
	}
	if b.err == nil && hasFormer {
		b.err = p.findFormer(b, sent.Batch, memory)
	}
	if err := b.err; err != nil {
		b.Release()
		return nil, err
	}
	b.linkTraces()
	b.keepSamples()
	return b, nil
}

// walk reads a request into a new batch.
func (p *Parser) walk(request []byte, how screening, byFormer bool, memory *budget) walk {
	w := walk{Batch: batches.Get(), Parser: p, budget: memory, quick: how < screenEach, byFormer: byFormer}
	if how != screenNone {
		pool := &cleanTextsPool
		if byFormer {
			pool = &formerCleanPool
		}
		w.clean = pool.Get()
		defer pool.Put(w.clean)
	}
	w.buf, w.Batch.roles, w.Batch.added, w.attrTable, w.unscreened = request, p.roles, p.added, attrTables.Get(), how == screenLater
	usual := min(len(request), 512<<10) // the pools are emptied often, and to grow in many steps is slow
	w.spans, w.names = reuse.Reserve(w.spans, usual/640), reuse.Reserve(w.names, usual/640)
	if w.reset(usual, how == screenEach); len(request) > math.MaxInt32 {
		w.fail("%w: the request is over 2 GiB", ErrLimit)
	}
	for pos, end := 0, len(request); pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgRequest, pos, end); num == 1 {
			w.resourceSpans(from, pos)
		}
	}
	hashShort(w.buf, w.others)
	w.screenAttributes(w.others)
	if w.lacksIDs && byFormer { // c298602d blanked dropped values too, before it hashed them
		for _, x := range w.droppedPairs {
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
	budget       *budget
	paid         int    // of its tables
	scoped       []text // the present scope's attributes and name
	spansSalt    uint64 // with which the last group's spans ended
	scopeBytes   int    // so far, for MaxScopeBytes
	madeAttrs    int    // how many of attrs stand for other parts of spans, and so count for no limit
	quick        bool   // it may give up with errNeedsCare
	lacksIDs     bool   // some span does
	clean        *cleanTexts
	edits        []edit
	droppedPairs []extent       // KeyValues whose keys are dropped
	sawBlank     bool           // see hashContents
	byFormer     bool           // it blanks as c298602d did
	places       []redact.Place // in the present text
	growth       int            // of the request, by its edits

	// Of the present span.
	owner      uint32 // its number
	eventNames [MaxEventNames]extent
	events     int
	exception  extent
	omitted    extent // see span.KeyOmitted
}

// mark is how much a walk has added to its batch.
type mark struct{ spans, attrs, texts, made int }

func (w *walk) mark() mark {
	w.dedupe()
	return mark{len(w.spans), len(w.attrs), len(w.texts), w.madeAttrs}
}

// undo removes all that follows a mark.
func (w *walk) undo(m mark) {
	w.forget()
	w.infos = w.infos[:min(len(w.infos), m.texts)]
	w.spans, w.names, w.attrs, w.texts, w.madeAttrs = w.spans[:m.spans], w.names[:m.spans], w.attrs[:m.attrs], w.texts[:m.texts], m.made
}

func (w *walk) resourceSpans(start, end int) {
	before := w.mark()
	w.forget()
	scopes := fieldOldScopeSpans
	var g group
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		switch num, from, pos = w.next(msgResourceSpans, pos, end); num {
		case 1:
			w.resource(&g, before.attrs, from, pos)
		case 2:
			scopes = num
		}
	}
	w.screenAttributes(w.waiting)
	w.takeService(&g)
	g.serviceHash, g.attrs = xxh3.Hash(w.bytes(g.service)), w.endAttributes(before.attrs)
	texts := w.mark().texts
	if w.forget(); len(w.groups) > 0 && !g.differs(w.groups[len(w.groups)-1]) { // a service's instances have most of their attributes in common
		w.salt = w.spansSalt
	}
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		first := w.mark()
		if num, from, pos = w.next(msgResourceSpans, pos, end); num == scopes {
			if g.lacks |= w.scopeSpans(from, pos); len(w.spans) > first.spans {
				w.scopes = append(w.scopes, scopeOf{between(start, end), between(from, pos), between(first.spans, len(w.spans))})
			}
		} else if num == fieldOldScopeSpans { // a second copy, for old receivers
			w.forget() // or texts that stay would name its spans
			w.scopeSpans(from, pos)
			for _, t := range w.texts[first.texts:] {
				w.read(&t)
			}
			if w.unscreened && len(w.spans) > first.spans { // the encoder will not see them
				w.fail("%w", errNeedsCare)
			}
			w.undo(first)
		}
	}
	if g.spans, g.texts = between(before.spans, len(w.spans)), between(texts, len(w.texts)); g.spans.len() > 0 {
		w.groups, w.spansSalt = append(w.groups, g), w.salt
	} else {
		w.undo(before)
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
			if w.crowded() {
				w.screenAttributes(w.waiting)
				w.takeService(g)
				w.thin(first)
			}
			w.attribute(field, from, pos)
		case 3:
			w.check(msgEntityRef, 0, from, pos)
		}
	}
}

// takeService removes service.name from the attributes that wait, and gives the group its first value.
func (w *walk) takeService(g *group) {
	if w.err != nil {
		return
	}
	kept := w.waiting[:0]
	for _, t := range w.waiting {
		if a := w.read(&t); string(w.key(a)) != keyServiceName {
			kept = append(kept, t)
		} else if a.typ == span.TypeString && g.service.len() == 0 {
			g.service = a.value
		}
	}
	w.waiting = kept
}

func (w *walk) scopeSpans(start, end int) (lacks lack) {
	var name extent
	before, scopeEnd := w.mark(), end
	w.scoped = w.scoped[:0]
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgScopeSpans, pos, end); num == 1 {
			if w.scope(&name, from, pos); w.quick { // to look for a second part would take a pass over all the spans
				scopeEnd = pos
				break
			}
		}
	}
	if name = w.made(madeScope, name); name.len() > 0 {
		w.scoped = w.appendText(w.scoped, name, madeScope, 0)
	}
	hashShort(w.buf, w.scoped)
	size := 0
	for i := range w.scoped {
		size += w.scoped[i].extent().len()
	}
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgScopeSpans, pos, end); num == 2 {
			if w.only != nil && !w.only(w.traceOf(from, pos)) {
				w.skipped++
				continue
			}
			if w.scopeBytes+size > wholeScopeBytes && size > MaxResourceBytes {
				size, lacks = w.shortenScope()
			}
			if len(w.spans) == min(cap(w.spans), cap(w.names)) && !w.growSpans(pos, end) {
				break
			}
			w.span(from, pos)
			if w.scopeBytes += size; w.scopeBytes > MaxScopeBytes {
				w.fail("%w: the scopes' names and attributes, counted once for each span, are over %d MiB; send smaller batches", ErrLimit, MaxScopeBytes>>20)
			}
		} else if num == 1 && pos > scopeEnd {
			w.fail("%w", errNeedsCare)
		}
	}
	w.dedupe()
	if hashShort(w.buf, w.names[before.spans:]); !w.unscreened {
		w.screenAttributes(w.texts[before.texts:])
		for i := before.spans; i < len(w.names); i++ {
			w.screenText(w.names[i].extent(), w.names[i].ident, redact.Name)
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
			w.noteOther(from, pos)
			if a := new(attr); w.keyValue(a, field, from, pos, 0) && len(w.scoped) < span.MaxScopeAttrs && pos-from <= maxTextBytes {
				w.scoped = w.appendText(w.scoped, between(from, pos), a.note+ofScope, 0)
			}
		}
	}
}

func (w *walk) span(pos, end int) {
	if len(w.spans) == MaxSpans {
		w.fail("%w: the request has over %d spans; send smaller batches", ErrLimit, MaxSpans)
		return
	}
	w.spans, w.owner = w.spans[:len(w.spans)+1], uint32(len(w.spans))
	s, first := &w.spans[w.owner], w.count()
	*s = parsedSpan{} // in place, as a copy of a new value would wait for its stores
	s.raw = between(pos, end)
	w.events, w.exception, w.omitted = 0, extent{}, extent{}
	var name, message, state extent
	var hasLinks bool
	for pos = w.usualStart(s, &name, &state, pos, end); pos < end && w.err == nil; {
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
			if w.crowded() {
				w.thin(first)
			}
			w.attribute(field, from, pos)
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
	w.repeat(w.scoped, w.owner)
	w.madeAttrs += len(w.scoped)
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
	if s.attrs, w.names = w.endAttributes(first), w.appendText(w.names, name, plain, 0); len(w.waiting) >= dedupeAtOnce {
		if w.dedupe(); w.unscreened { // the encoder will need them, and their bytes are now in the nearest cache
			w.describe()
		}
		w.pay(0)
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

func (w *walk) event(start, end int) {
	var name extent
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		field := pos
		switch num, from, pos = w.next(msgEvent, pos, end); num {
		case 2:
			name = between(from, pos)
			w.screenMessage(name, redact.Name)
		case 3:
			w.other(field, from, pos)
		}
	}
	if slices.Contains(span.ConventionalEvents, w.string(int(name.from), int(name.to))) {
		w.findOwnKey(start, end)
	}
	if string(w.bytes(name)) == "exception" {
		w.findException(start, end)
	}
	w.contents.Partial = w.contents.Partial || w.events == MaxEventNames
	same := func(other extent) bool { return bytes.Equal(w.bytes(name), w.bytes(other)) }
	if name = w.made(madeEvent, name); name.len() > 0 && w.events < MaxEventNames && !slices.ContainsFunc(w.eventNames[:w.events], same) {
		w.eventNames[w.events] = name
		w.events++
	}
}

// other takes a KeyValue of an event or a link. It reads only one in which Scrub may have to blank something.
func (w *walk) other(field, from, to int) {
	if w.noteOther(from, to); w.dropLengths != 0 || to-from >= minTooDeep {
		w.keyValue(new(attr), field, from, to, 0)
	}
}

// findException takes the first type that an event of an exception has.
func (w *walk) findException(pos, end int) {
	reader := walk{Batch: w.Batch, Parser: new(Parser)} // which notes no dropped key again
	for pos < end && w.err == nil && !w.drops(madeKeys[madeException]) {
		var num, from int
		var a attr
		if num, from, pos = w.next(msgEvent, pos, end); num != 3 {
			continue
		}
		if reader.keyValue(&a, from, from, pos, 0); a.typ == span.TypeString && a.value.len() > 0 && string(w.key(&a)) == span.KeyExceptionType {
			w.exception = a.value
			return
		}
	}
}

// findOwnKey takes the first key of a conventional event that the model leaves out.
func (w *walk) findOwnKey(pos, end int) {
	reader := walk{Batch: w.Batch, Parser: new(Parser)}
	for pos < end && w.err == nil {
		var num, from int
		var a attr
		if num, from, pos = w.next(msgEvent, pos, end); num != 3 {
			continue
		}
		if reader.keyValue(&a, from, from, pos, 0); !w.drops(w.key(&a)) && !span.IsEventKey(w.string(int(a.key), int(a.key)+int(a.keyLen))) && a.keyLen > 0 {
			w.omitted = a.keyExtent()
			return
		}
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
			w.other(field, from, pos)
		case m == msgLink && num == 1:
			w.traceID(from, pos)
		case m == msgLink && num == 2:
			w.spanID(from, pos)
		}
	}
}

// traceOf returns the trace of a span, of which it reads nothing else.
func (w *walk) traceOf(pos, end int) (id span.TraceID) {
	for buf := w.buf[:end]; pos < end; {
		var num, from int
		if pos+1 < end && buf[pos] == spanAttributeTag && buf[pos+1] <= mostShort {
			pos += 2 + int(buf[pos+1])
		} else if num, from, pos = w.next(msgSpan, pos, end); num == 1 {
			id = w.traceID(from, pos)
		}
	}
	return id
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
