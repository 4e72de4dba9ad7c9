package record

import (
	"iter"
	"slices"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
)

// View is one span of a batch, as a search sees it. Its texts point into the request, and are valid only until the next View.
type View struct {
	Trace      span.TraceID
	ID, Parent uint64
	Kind       span.Kind
	Start, End int64  // as they are counted: see span.Skeleton.MendStart
	Service    string // as it is counted

	batch *Batch
	scope *scopeOf
	index uint32

	resource, library heads
}

// Views yields the batch's spans in order, with their numbers. Call it after Scrub, and before Detach.
func (b *Batch) Views() iter.Seq2[int, *View] {
	return func(yield func(int, *View) bool) {
		v, groups := View{batch: b}, b.groups
		for i := range b.scopes {
			v.scope = &b.scopes[i]
			for groups[0].spans.to <= v.scope.spans.from {
				groups = groups[1:]
			}
			v.Service = b.serviceOf(&groups[0])
			for v.index = v.scope.spans.from; v.index < v.scope.spans.to; v.index++ {
				s := &b.spans[v.index]
				times := span.Skeleton{Start: int64(s.start), End: int64(s.end)}
				times.MendStart()
				v.Trace, v.ID, v.Parent, v.Kind, v.Start, v.End = s.trace, s.id, s.parent, s.kind, times.Start, times.End
				if !yield(int(v.index), &v) {
					return
				}
			}
		}
	}
}

func borrow(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// countedView is countedName, without a copy of a name that stays as it is.
func countedView(sent []byte, limit int, placeholder string) string {
	if len(sent) > 0 && len(sent) <= limit && utf8.Valid(sent) {
		return borrow(sent)
	}
	return countedName(borrow(sent), limit, placeholder)
}

func (b *Batch) serviceOf(g *group) string {
	return countedView(b.bytes(g.service), MaxKeyBytes, UnknownService)
}

func (b *Batch) nameOf(name *text) string {
	return countedView(b.bytes(name.extent()), MaxNameBytes, UnnamedSpan)
}

// Name returns the name that the span is counted under.
func (v *View) Name() string { return v.batch.nameOf(&v.batch.names[v.index]) }

// Status returns the status that the span is counted under.
func (v *View) Status() span.Status {
	status := v.batch.spans[v.index].status
	if status == span.StatusUnset && v.Has(OnSpan, "", tellsFailure) {
		return span.StatusError
	}
	return status
}

var anyOp = span.NewOp("", "", span.KindInternal)

// mayTellFailure is true of every attribute of which tellsFailure is. It takes the size of the key, and a string value.
func mayTellFailure(keyBytes int, text string) bool {
	return keyBytes == len("error") || len(text) == 3 && text[0] == '5'
}

// tellsFailure reports whether an attribute makes a span without a status count as failed.
func tellsFailure(key string, value Scalar) bool {
	if !mayTellFailure(len(key), value.Text) || !span.IsSource(key) {
		return false
	}
	_, failed := span.DeriveRow(anyOp, nil, []*span.Pair{value.pair(key)})
	return failed
}

// Dimension returns the span's value of a dimension. If added is set, it is one that an operator added.
func (v *View) Dimension(dimension string, added bool) string {
	var pairs []*span.Pair
	add := func(message []byte, num protowire.Number) {
		for pair := range fields(message, num) {
			if key, value := splitPair(pair); span.IsSource(key) || added && key == dimension {
				p := span.NewPair(key, span.TypeOther, borrow(value))
				if num, _ := choice(value); num <= valueDouble {
					anyScalar(value, 0, func(s Scalar) bool { p = s.pair(key); return true })
				}
				if p.Added = added && key == dimension; p.Added {
					p.Key = dimension // rows keep it
				}
				pairs = append(pairs, p)
			}
		}
	}
	add(v.raw(), spanAttributes)
	own := len(pairs)
	for event := range fields(v.raw(), spanEvents) {
		if borrow(lastField(event, eventName)) == "exception" {
			anyAttribute(event, eventAttributes, span.KeyExceptionType, func(_ string, s Scalar) bool {
				pairs = slices.Insert(pairs, own, s.pair(span.KeyExceptionType)) // the last event counts
				return true
			})
		}
	}
	state := borrow(lastField(v.raw(), spanState))
	if from, to := span.Threshold(state); from < to {
		pairs = append(pairs, span.NewPair(span.DimSampling, span.TypeString, state[from:to]))
	}
	own = len(pairs)
	for _, resource := range v.resourceMessages() {
		add(resource, resourceAttributes)
	}
	slices.Reverse(pairs) // of two with one key the first counts, and DeriveRow takes the last
	others := len(pairs) - own
	row, _ := span.DeriveRow(span.NewOp("", "", v.Kind), span.NewResource(pairs[:others]), pairs[others:])
	return row.Value(dimension)
}

// Request returns the span with its scope and resource, as a request of its own.
func (v *View) Request() []byte {
	b := v.batch
	return b.request(b.appendOthers(nil, msgResourceSpans, v.scope.resource), b.appendScope(nil, *v.scope), []*parsedSpan{&b.spans[v.index]})
}

func (v *View) raw() []byte { return v.batch.bytes(v.batch.spans[v.index].raw) }

// Places is a set of the places in which a span has attributes.
type Places uint8

// The places. Each also has the attribute that is named here, which OTLP keeps in a field of its own.
const (
	OnSpan     Places = 1 << iota // span.KeyStatusMessage
	OnResource                    // service.name, as it is counted
	OnScope                       // span.KeyScopeName
	OnEvents                      // span.KeyEventName
	OnLinks

	Anywhere = OnSpan | OnResource | OnScope | OnEvents | OnLinks
)

// The numbers of OTLP's fields.
const (
	resourceAttributes                                           = 1
	scopeName, scopeAttributes                                   = 1, 3
	spanState, spanAttributes, spanEvents, spanLinks, spanStatus = 3, 9, 11, 13, 15
	eventName, eventAttributes                                   = 2, 3
	linkAttributes                                               = 4
	statusMessage                                                = 2
)

// The numbers of the fields of an AnyValue.
const (
	valueString = 1 + iota
	valueBool
	valueInt
	valueDouble
	valueArray
	valueMap
	valueBytes
)

// Has reports whether an attribute in one of some places has a Scalar that passes a test. An empty key stands for any.
func (v *View) Has(in Places, key string, test func(key string, value Scalar) bool) bool {
	made := func(its string, message []byte, num protowire.Number) bool {
		if key != "" && key != its {
			return false
		}
		text := lastField(message, num)
		return len(text) > 0 && test(its, Scalar{Type: span.TypeString, Text: borrow(text)})
	}
	for rest := v.raw(); len(rest) > 0 && in&(OnSpan|OnEvents|OnLinks) != 0; {
		var num protowire.Number
		var part []byte
		found := false
		switch num, part, rest = nextField(rest); {
		case num == spanAttributes && in&OnSpan != 0:
			found = pairHas(part, key, test)
		case num == spanStatus && in&OnSpan != 0:
			found = made(span.KeyStatusMessage, part, statusMessage)
		case num == spanEvents && in&OnEvents != 0:
			found = made(span.KeyEventName, part, eventName) || anyAttribute(part, eventAttributes, key, test)
		case num == spanLinks && in&OnLinks != 0:
			found = anyAttribute(part, linkAttributes, key, test)
		}
		if found {
			return true
		}
	}
	if in&OnResource != 0 && v.resourceHas(key, test) {
		return true
	}
	return in&OnScope != 0 && slices.ContainsFunc(v.scopeMessages(), func(scope []byte) bool {
		return made(span.KeyScopeName, scope, scopeName) || anyAttribute(scope, scopeAttributes, key, test)
	})
}

func (v *View) resourceHas(key string, test func(string, Scalar) bool) bool {
	if (key == "" || key == keyServiceName) && test(keyServiceName, Scalar{Type: span.TypeString, Text: v.Service}) {
		return true
	}
	return slices.ContainsFunc(v.resourceMessages(), func(resource []byte) bool {
		return anyAttribute(resource, resourceAttributes, key, func(key string, s Scalar) bool { return key != keyServiceName && test(key, s) })
	})
}

func (v *View) resourceMessages() [][]byte { return v.resource.of(v.batch, v.scope.resource) }
func (v *View) scopeMessages() [][]byte    { return v.library.of(v.batch, v.scope.scope) }

// heads remembers the Resource in a ResourceSpans, or the InstrumentationScope in a ScopeSpans, which lies among
// all the spans that share it. Protobuf lets a message come in several parts.
type heads struct {
	within extent
	parts  [][]byte
}

func (h *heads) of(b *Batch, within extent) [][]byte {
	if h.within != within {
		h.within, h.parts = within, slices.AppendSeq(h.parts[:0], fields(b.bytes(within), 1))
	}
	return h.parts
}
