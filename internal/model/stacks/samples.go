package stacks

import (
	"encoding/binary"
	"math"
)

// readSamples adds one type of time to the record. If its stacks' samples do not go by their time, it adds the two apart.
func (p *parser) readSamples(c *columns, typ int) {
	part := Both
	if !p.readStacks(c, typ, Both) {
		part, p.samples = TimeOnly, 0
	}
	if p.err == nil {
		p.addEntry(c, typ, part)
	}
	if part == TimeOnly && p.err == nil {
		p.readStacks(c, typ, SamplesOnly)
		p.addEntry(c, typ, SamplesOnly)
	}
}

// addEntry adds the builder's stacks to the record. A Fingerprint covers what pruning leaves of them, and must not depend on
// whether an edge keeps operations. So a tree with operations loses just the branches that it would lose without them.
func (p *parser) addEntry(c *columns, typ int, part Part) {
	b := p.builder
	if len(p.operationNames) > 0 && p.mayNeedPruning() && p.err == nil {
		whole, spent := p.normalized(), p.spent
		p.keepOperations, p.spent = false, new(Spent) // the same work has just been within the limits
		p.readStacks(c, typ, part)
		p.keepOperations, p.spent = true, spent
		b = whole.prunedLike(p.normalized().fit(maxNodes, maxNames))
		defer b.release()
	}
	p.record.add(typeNames[typ], part, b)
}

// readStacks fills the builder, and reports whether the samples of all stacks are of about one length.
func (p *parser) readStacks(c *columns, typ int, part Part) (even bool) {
	p.dropStacks(len(p.lines) / 2)
	framesLeft, shortest, longest := MaxFrames, math.Inf(1), 0.0
	for _, message := range p.tables[fieldSample] {
		ok := p.readSample(message)
		if p.err != nil {
			break
		}
		samples, nanos := c.read(p.values, typ)
		if !ok && (samples|nanos != 0 || p.dropper != nil) { // the pprof tool drops frames only from a valid profile
			p.malformed("a sample names a location that is missing")
		}
		if samples|nanos == 0 {
			continue
		}
		length := float64(nanos) / float64(samples)
		if shortest, longest = min(shortest, length), max(longest, length); part == SamplesOnly {
			nanos = samples
		}
		if p.readFrames(framesLeft) {
			if framesLeft -= len(p.stack); p.operation != unnamed {
				p.stack = append(p.stack, p.operation)
			}
			p.fail(p.addStack(p.stack, samples, nanos))
		}
	}
	p.fail(p.spent.addStacks(MaxFrames-framesLeft, len(p.vertices)))
	// Counts that were made from the time are not worth a tree.
	return c.count[typ] < 0 || longest > 0 && longest <= shortest*(1+functionGate) || p.samples == 0
}

// readFrames sets p.stack from p.places, and reports whether it could with so many frames at most.
func (p *parser) readFrames(most int) bool {
	places := p.places
	if p.dropper != nil {
		places = p.undropped(places)
	}
	stack, lines, ends := p.stack[:0], p.lines[:cap(p.lines)], p.ends
	for _, place := range places {
		const few = 4 // so many lines are copied at once, and those too many are overwritten
		from, to, n := int(ends[place]), int(ends[place+1]), len(stack)
		if to-from <= few && from+few <= len(lines) && n+few <= cap(stack) {
			*(*[few]uint32)(stack[n : n+few]) = [few]uint32(lines[from:])
			stack = stack[:n+to-from]
		} else {
			stack = append(stack, lines[from:to]...)
		}
		if len(stack) > most {
			p.fail(errTooManyFrames)
			break
		}
	}
	p.stack = stack
	return p.err == nil
}

// readSample sets p.places, p.values and p.operation, and reports whether all its locations exist.
func (p *parser) readSample(message extent) (ok bool) {
	p.places, p.values, p.operation, ok = p.places[:0], p.values[:0], unnamed, true
	for at := message.from; at < message.to; {
		tag, value, next := p.field(at, message.to)
		at = next
		switch {
		case tag>>3 == 2:
			p.values = p.appendNumbers(p.values, tag, value, next)
		case tag == 3<<3|sized && p.keepOperations && p.operation == unnamed:
			p.readLabel(extent{next - uint32(value), next})
		case tag>>3 != 1:
		case tag&7 == sized:
			ok = ok && p.addCallers(p.buf[next-uint32(value):next])
		case tag&7 == 0:
			ok = ok && p.addCaller(value)
		default:
			p.malformed("a sample cannot be read")
		}
	}
	if len(p.values) != len(p.tables[fieldSampleType]) {
		p.malformed("a sample does not have one value for each sample type")
	}
	return ok
}

// addCallers is addCaller for packed ids.
func (p *parser) addCallers(ids []byte) bool {
	for ids = p.addUsualCallers(ids); len(ids) > 0; {
		id, size := binary.Uvarint(ids)
		if size <= 0 {
			p.malformed("a sample cannot be read")
		}
		if size <= 0 || !p.addCaller(id) {
			return false
		}
		ids = ids[size:]
	}
	return true
}

// addUsualCallers takes ids of one or two bytes that are also their locations' numbers, with no branch on their size. It returns the rest.
func (p *parser) addUsualCallers(ids []byte) []byte {
	if len(p.places)+len(ids) > MaxFrames {
		return ids
	}
	places, locations, at := p.places, uint32(p.locations.inOrder), 0
	for at+1 < len(ids) {
		low, more := uint32(ids[at]), uint32(ids[at]>>7)
		high := uint32(ids[at+1]) & -more
		place := low&0x7f | high<<7 - 1
		if high >= 0x80 || place >= locations {
			break
		}
		places, at = append(places, place), at+1+int(more)
	}
	p.places = places
	return ids[at:]
}

// addCaller adds a location to p.places, and reports whether it could.
func (p *parser) addCaller(id uint64) bool {
	place, found := p.locations.find(id)
	if len(p.places) > MaxFrames {
		p.fail(errTooManyFrames)
	} else if found {
		p.places = append(p.places, uint32(place))
	}
	return found && p.err == nil
}
