package record

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// A span's row must not depend on which writer took it, so the policy cannot take from a record
// what its row needs. A short value is kept whole. Beside a long one, or a path full of ids, that
// the policy leaves out, a hidden pair holds the text that the row takes from it.

// role says how an attribute key bears on rows and shapes.
type role struct {
	source   span.Source
	bits     byte // addedBit, if the operator made the key a dimension
	constant bool
}

// constantKeys usually have one value for each operation, so shapes hold them. They change only the size of a frame.
var constantKeys = []string{
	span.KeyScopeName, "rpc.system", "rpc.system.name", "rpc.service", "rpc.method", "server.address", "server.port",
	"db.operation.name", "db.operation", "db.collection.name", "db.sql.table", "db.query.text", "db.statement", "db.user", "db.response.status_code",
	"url.scheme", "http.scheme", "http.flavor", "http.protocol", "http.server_name", "net.host.name", "net.host.port", "net.transport",
	"network.protocol.name", "network.protocol.version", "network.transport", "network.type",
	"code.function", "code.function.name", "code.namespace", "code.filepath", "code.file.path", "code.lineno", "code.line.number",
	"messaging.operation.name", "messaging.consumer.group.name", "component", "span.kind", "upstream_cluster", "upstream_cluster.name",
}

// roles finds a key's role by its hash.
type roles map[uint64]role

func newRoles(added []string) roles {
	all := roles{}
	set := func(key string, change func(*role)) {
		r := all[xxh3.HashString(key)]
		change(&r)
		all[xxh3.HashString(key)] = r
	}
	for key, source := range span.AllSources() {
		set(key, func(r *role) { r.source = source })
	}
	for _, key := range added {
		set(key, func(r *role) { r.bits = addedBit })
	}
	for _, key := range constantKeys {
		set(key, func(r *role) { r.constant = true })
	}
	return all
}

func (b *Batch) role(a *attr) role { return b.roles[xxh3.Hash(b.key(a))] }

func (r role) onRows() bool { return r.source != 0 || r.bits != 0 }

func (r role) use() span.Use {
	if r.bits != 0 {
		return span.UseAlways
	}
	return r.source.Use()
}

// facts returns the bits of a word that follow from the role.
func (r role) facts() word {
	return word(r.use())<<useShift | isConstant*word(one(r.constant))
}

// needsWhole reports whether a must be kept as it is, if a row needs it.
func (r role) needsWhole(a *attr) bool {
	if !r.onRows() || !a.keepable() || a.value.len() > span.MaxDimensionBytes {
		return false
	}
	return r.bits != 0 || !r.source.Folds() || a.typ != span.TypeString && a.typ != span.TypeOther
}

// appendRowText writes the entry of the hidden pair that stands for a, which is a string or a list.
func (b *Batch) appendRowText(dst []byte, a *attr) []byte {
	bits := b.role(a).bits
	p := span.NewPair(string(b.key(a)), a.typ, string(b.bytes(a.value)))
	p.Added = bits != 0
	text := p.RowText()
	dst = appendKey(append(dst, bits|hiddenBit), b.key(a))
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// choiceRowText marks an uncoded word that stands for the text that a row takes from its attribute.
const choiceRowText = choiceSame

// fixRow reworks a span's words so that each one with a needed use has a text for the row to read.
func (e *Encoder) fixRow(s *shapedSpan, needed word) {
	b, first := e.batch, len(e.batch.attrs)
	add := func(w word) { b.attrs, e.words = append(b.attrs, uint32(len(e.words))), append(e.words, w) }
	for _, t := range b.attrs[s.attrs.from:s.attrs.to] {
		w := e.words[t]
		if w&isUncoded == 0 || w&needed == 0 {
			b.attrs = append(b.attrs, t)
			continue
		}
		a, facts := b.read(&b.texts[t]), w.facts()
		id, inline := b.texts[t].ident, w|choiceLong<<choiceShift
		switch {
		case !b.role(a).needsWhole(a):
			inline = inline&^(3<<choiceShift) | choiceRowText<<choiceShift
			add(w &^ allUses)
			e.content = b.appendRowText(e.content[:0], a)
			id = identOf(e.content)
		case w.choice() == choiceDigest:
			e.content = b.appendPair(e.content[:0], a, false)
		default: // the policy keeps it, and will give it a code if it comes again
			add(w)
			continue
		}
		// What rows need gets codes, but leaves half of a service's quota to other values.
		if w = e.find(id); w == 0 && e.service.quota > serviceQuota/2 {
			w = e.definePair(id, facts)
		}
		if w == 0 {
			w = inline
		}
		add(w)
	}
	s.attrs = between(first, len(b.attrs))
}
