package record

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

// A node holds its own writer's dictionary, and its shards hold those of all writers. The bounds on both follow its memory.
const (
	// The bounds in this package are for a node with fullMemory or more. They shrink with less, down to leastMemory.
	fullMemory, leastMemory = 2 << 30, 256 << 20
	// A long value gets no code from the last 1/shortPart of a dictionary. One takes the room of dozens of short ones,
	// and a key whose values get no codes soon has too many that seem new.
	shortPart = 4
)

var processMemory atomic.Int64

// FitMemory sizes the process's dictionaries for a node of so many bytes. Call it before NewEncoder.
func FitMemory(bytes int64) { processMemory.Store(min(max(bytes, leastMemory), fullMemory)) }

// fitted returns a bound for the process's memory.
func fitted(bound int) int {
	return int(int64(bound) * cmp.Or(processMemory.Load(), fullMemory) / fullMemory)
}

// mayDefine reports whether e.content may become a new entry, if the dictionary has room for it.
//
// A reader cannot forget entries, and writers with different ones could fill any memory. But every node reads all writers.
// So each writer adds nothing to its own node's readers once those are full, which bounds them all.
func (e *Encoder) mayDefine(kind entryKind) bool {
	switch kind {
	case kindPair:
		return (len(e.content) <= longValue || e.free > e.room/shortPart) && definedPairs.takes(e.content)
	case kindOp:
		return definedOps.takes(e.content)
	case kindResource:
		return definedResources.takes(e.content)
	case kindShape: // their content is in the writer's own codes, so it cannot tell which the readers have
		return !definedShapes.full(false)
	default: // a key, without which none of its values has a code
		return true
	}
}

// full reports whether the interner's objects that are still in use take twice its limit. Half may be those that only it remembers.
// The last part is again only for short entries.
func (in *interner[T]) full(long bool) bool {
	most := 2 * int64(fitted(in.limit))
	if long {
		most -= most / shortPart
	}
	return in.live.Load() > most
}

// takes reports whether an entry is known, or there is room for it.
func (in *interner[T]) takes(content []byte) bool {
	if !in.full(len(content) > longValue) {
		return true
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.objects[identOf(content)] != nil
}

// watch counts a new object as live until it is collected. That costs memory too, so one stands for all since the last that did.
func (in *interner[T]) watch(object *T, size int) {
	const every = 16 << 10
	if in.unwatched += int64(size); in.unwatched >= every {
		in.live.Add(in.unwatched)
		runtime.AddCleanup(object, func(bytes int64) { in.live.Add(-bytes) }, in.unwatched)
		in.unwatched = 0
	}
}
