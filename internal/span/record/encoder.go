package record

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

const (
	// A dictionary stops growing at dictionaryBytes, counted as each entry's content plus
	// entryOverhead. That keeps every code below maxCodes. Its shapes may take as much again.
	dictionaryBytes = 96 << 20
	entryOverhead   = 96
	maxCodes        = dictionaryBytes / entryOverhead

	// Resources are sure of so much, in all and for each service, even once values have taken the rest. A value without a code
	// costs only bytes, but a resource without one is cut short.
	sureResourceBytes, serviceResourceBytes = dictionaryBytes / 2, serviceQuota / 4 * 3

	// A generation is the life of one dictionary.
	generationAge     = time.Hour // and up to as much again, so that writers do not start anew together
	fullGenerationAge = 5 * time.Minute

	// inlineResourceBytes bounds what resources without a code add to a frame.
	inlineResourceBytes = 16 << 20
)

// Encoder writes batches as frames, in two parts that may run at the same time. Encode reads the
// request, and knows nothing of segments. Append adds the definitions that its segment lacks.
//
// Encode takes the spans of one service at a time through three steps: values.go finds a word for
// each attribute, shape.go a shape for each span, and run.go writes what the shapes leave out.
type Encoder struct {
	// Window is the length of the region's windows. NewEncoder makes it a minute.
	Window time.Duration
	// Readers is how many shards read its frames. It may change at any time. See sightings.go.
	Readers atomic.Int32

	// Only for Append.
	appended *generation // of the last frame
	segments uint64      // so far
	lacking  []uint32
	loaded   uint32 // keeps early loads from being optimised away

	mu sync.Mutex
	dictionary
	scratch

	run    runWriter
	putter putter
}

// dictionary is what Encode knows for one generation.
type dictionary struct {
	generation    *generation
	started, ends time.Time

	entries          entries
	all              table      // of every entry; a service's own table is asked first
	keys             []keyCodes // by a key's code
	resourceRows     []uint64   // by code, from 1: a hash of what a resource gives to rows
	room             int        // the bytes that its entries may take, and its shapes too
	free, freeShapes int        // bytes left
	resourceBytes    int        // that resources have taken
	turnedAway       bool       // some entry, for the memory of other entries or of readers
	policy           *policy
	seenShapes       *[1 << 18]uint16 // and operations, that have no code; see sight
}

// scratch is the memory for one batch.
type scratch struct {
	batch   *Batch
	content []byte // of one entry

	// Of the present groups, which are of one service.
	service  *service
	allSpans []shapedSpan
	missed   []uint32 // places in texts

	// Of the present group.
	group       *group
	serviceName []byte // from appendService
	resource    []byte // the reference to it
	resourceRow uint64
	fixed       word         // for every span
	spans       []shapedSpan // a part of allSpans
	variables   []uint32     // places in words
	shapes      []byte       // those that are written inline
	distinct    []uint32     // the places of the resource's texts
	namesSecret bool         // the name of a span holds a credential

	// By a text's place in the batch.
	words     []word   // those of spans that were reworked follow
	digests   []uint64 // if it is opaque
	spellings []spelling
	lastUses  []uint32 // if judgeRepeats is to look for it, one more than the last span that had it; otherwise 0
}

// NewEncoder returns an encoder with an empty dictionary.
func NewEncoder() *Encoder {
	e := &Encoder{Window: time.Minute}
	e.newGeneration(time.Now())
	e.appended = e.generation
	return e
}

func (e *Encoder) newGeneration(now time.Time) {
	room := fitted(dictionaryBytes)
	e.dictionary = dictionary{
		generation: &generation{id: rand.Uint64(), base: 1}, started: now, ends: now.Add(generationAge + rand.N(generationAge)),
		keys: []keyCodes{{}}, all: newTable(1<<10, rand.Uint64()|1), room: room, free: room, freeShapes: room, policy: newPolicy(), seenShapes: new([1 << 18]uint16),
	}
}

// Encode prepares a batch for Append. It checks the attributes that the Parser left unchecked, and
// fails as that does. It is safe for concurrent use.
func (e *Encoder) Encode(b *Batch) error {
	if b.unscreened && !b.screenLong() {
		return errNeedsCare
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	failed := e.batch != nil // a panic left the last one half done
	if failed {
		e.scratch = scratch{}
	}
	if failed || now.After(e.ends) || (e.turnedAway || min(e.free, e.freeShapes) < serviceQuota) && now.Sub(e.started) > fullGenerationAge {
		e.newGeneration(now)
	}
	return e.encodeAt(b, e.started.Unix()+int64(now.Sub(e.started)/time.Second)) // monotonic
}

// encodeAt is Encode at a time in Unix seconds, which must not run backwards.
func (e *Encoder) encodeAt(b *Batch, now int64) error {
	e.policy.now, e.batch = now, b
	if e.namesSecret = false; len(b.groups) > 0 {
		b.describe()
		e.lastUses = reuse.Zeroed(e.lastUses, len(b.texts))
		e.words, e.digests = reuse.Resize(e.words, len(b.texts)+1), reuse.Resize(e.digests, len(b.texts)+1)
	}
	for from, to := 0, 0; from < len(b.groups); from = to {
		for to < len(b.groups) && !b.groups[from].differs(b.groups[to]) {
			to++
		}
		e.service = e.policy.use(b.groups[from].serviceHash)
		if e.service.warm(b.attrsOfService(from)); !e.encodeService(b.groups[from:to]) {
			e.batch, e.group = nil, nil
			return errNeedsCare
		}
	}
	b.generation, b.entries, b.unscreened = e.generation, e.entries, false
	if e.batch, e.group = nil, nil; sizeOf(e.words)+sizeOf(e.allSpans)+sizeOf(e.shapes) > maxPooled {
		e.scratch = scratch{}
	}
	return b.err
}

// encodeService writes the runs of some groups of the present service, whose spans may have the texts of any earlier one among them. It reports false if they hold a credential.
func (e *Encoder) encodeService(groups []group) bool {
	b, first := e.batch, &groups[0]
	if !e.findWords(groups) {
		return false
	}
	for i := range groups {
		g := &groups[i]
		e.group, e.spans, e.words = g, e.allSpans[g.spans.from-first.spans.from:][:g.spans.len()], e.words[:len(b.texts)+1]
		e.serviceName = b.appendService(e.serviceName[:0], g)
		if e.findResource(); !e.findShapes() {
			return false
		}
		b.runs = e.appendRuns(b.runs)
	}
	return true
}

// appendInline writes an entry where its code would be.
func appendInline(dst, entry []byte) []byte { return codec.AppendBytes(append(dst, 0), entry) }

// use notes that the batch's runs have a code.
func (b *Batch) use(kind entryKind, code uint32) { b.uses[kind] = append(b.uses[kind], code) }

// find returns the word of an entry, or 0.
func (e *Encoder) find(id ident) word {
	if w := e.service.table.find(id).word; w != 0 {
		return w
	}
	return e.findShared(id)
}

// findShared is find for an entry that the service's table lacks.
func (e *Encoder) findShared(id ident) word {
	w := e.all.find(id).word
	if w != 0 {
		e.policy.remember(id, w)
	}
	return w
}

// define makes e.content an entry, unless there is one of that ident, and returns its word.
// If it is new, that has these facts, or is 0 for lack of room.
func (e *Encoder) define(kind entryKind, id ident, facts word) word {
	if w := e.find(id); w != 0 {
		return w
	}
	free, quota := &e.free, &e.service.quota
	if kind == kindShape {
		free, quota = &e.freeShapes, &e.service.shapeQuota
	}
	cost := len(e.content) + entryOverhead
	sure := kind == kindResource && e.resourceBytes+cost <= sureResourceBytes && e.service.resourceBytes+cost <= serviceResourceBytes
	if cost > min(*free, *quota) && !sure {
		return 0
	}
	if !e.mayDefine(kind) {
		e.turnedAway = true
		return 0
	}
	if kind == kindResource {
		e.resourceBytes, e.service.resourceBytes = e.resourceBytes+cost, e.service.resourceBytes+cost
	}
	*free, *quota = *free-cost, *quota-cost
	w := facts | word(e.entries.add(kind, e.content))
	switch kind {
	case kindPair:
		k := &e.keys[facts.key()]
		k.given, k.looks, w = k.given+1, k.looks+4, w|word(choiceOfCode(w.code()))<<choiceShift
	case kindOpaque:
		e.keys = append(e.keys, keyCodes{})
	}
	if e.all.add(slot{id, w}); kind != kindOpaque { // findKey remembers more of a key
		e.policy.remember(id, w)
	}
	return w
}

// keyCodes is how many codes a key's pairs have.
type keyCodes struct {
	given uint32
	// A value that is new to one service may have a code from another. Each look for one is a wait
	// for memory, so they are rationed: ids never have one.
	looks uint32
}
