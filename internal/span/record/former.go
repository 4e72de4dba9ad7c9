package record

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
	"tracefold/internal/span/redact/former"
)

// A span and its resend can lie on either side of an upgrade, and releases differ in what they blank before they hash.
// Those up to 732badbd blanked nothing, and hashed the span's name. c298602d hashed all of a span after blanking it by its own rules.
// Only intake sees what was sent. So it works out the fingerprints that they would have stored, and those travel with the span.

// fingerprintBytes is the size of one in a run.
const fingerprintBytes = 8 + 2

var formerCleanPool reuse.Pool[cleanTexts]

// formerKinds has the kinds of text that c298602d knew.
var formerKinds = [...]redact.Kind{former.Ordinary: redact.Ordinary, former.Statement: redact.Statement, former.Credential: redact.Credential}

func formerText(kind redact.Kind, text string) string {
	return former.Kind(max(slices.Index(formerKinds[:], kind), 0)).Redact(text)
}

// dependsOnBlanking reports whether some text that a release may have blanked is a part of a span's fingerprint.
func (w *walk) dependsOnBlanking() bool {
	return w.lacksIDs || slices.ContainsFunc(w.groups, func(g group) bool {
		service := w.string(int(g.service.from), int(g.service.to))
		return former.Text(service) != service || len(w.edits) > 0 && redact.Name.Redact(service) != service
	})
}

// findFormer gives a batch the digest, and its spans the fingerprints, that they had in earlier releases. sent may be b itself.
func (p *Parser) findFormer(b, sent *Batch, memory *budget) error {
	old := p.walk(sent.buf, screenEach, true, memory)
	defer func() { old.Release() }()
	if old.err == nil && len(old.edits) > 0 {
		first := old
		old = first.rewrite()
		first.Release()
	}
	if old.err != nil {
		return old.err
	}
	old.identify(false)
	if old.digest != b.digest {
		b.formerDigests[0] = old.digest
	}
	for g := range b.groups {
		for i := b.groups[g].spans.from; i < b.groups[g].spans.to; i++ {
			if b.spans[i].content != old.spans[i].content || !b.sameNames(old.Batch, g, i) || !b.sameNames(sent, g, i) {
				own := b.fingerprints(b.sample(g, i))
				list := slices.Concat(old.fingerprints(old.sample(g, i))[:1], sent.fingerprints(sent.sample(g, i)))
				b.setFormer(&b.spans[i].skeleton, slices.DeleteFunc(list, func(f span.Fingerprint) bool { return slices.Contains(own, f) }))
			}
		}
	}
	return nil
}

// sameNames reports whether a span of a group has the same service and name in two forms of one request.
func (b *Batch) sameNames(other *Batch, g int, i uint32) bool {
	return b.groups[g].serviceHash == other.groups[g].serviceHash && bytes.Equal(b.bytes(b.names[i].extent()), other.bytes(other.names[i].extent()))
}

// formerPrints has the former fingerprints of some spans. Each span's are a count and then that many, as in a run.
type formerPrints []byte

func (f *formerPrints) setFormer(s *skeleton, list []span.Fingerprint) {
	if len(list) == 0 {
		return
	}
	*f = append(*f, byte(len(list)))
	s.former = uint32(len(*f))
	for _, one := range list {
		*f = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(*f, one.Hash), one.Check)
	}
}

func (f formerPrints) formerOf(s *skeleton) []byte {
	if s.former == 0 {
		return nil
	}
	return f[s.former-1:][:1+int(f[s.former-1])*fingerprintBytes]
}

// readFormer returns one span's former fingerprints, and their size.
func readFormer(data []byte) (list []span.Fingerprint, size int) {
	for size = 1; size+fingerprintBytes <= len(data) && len(list) < int(data[0]); size += fingerprintBytes {
		list = append(list, span.Fingerprint{Hash: load(data[size:]), Check: binary.LittleEndian.Uint16(data[size+8:])})
	}
	return list, size
}
