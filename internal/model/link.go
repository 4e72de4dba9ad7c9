package model

import (
	"cmp"
	"math"
	"sync"

	"tracefold/internal/base/background"
	"tracefold/internal/span"
)

// Link fits a region's successive models to what they take on the link, where Diff leaves
// out the names and symbols that the center has. The zero value is ready, and safe for concurrent use.
//
// A plan expects the center to have the share of them that it had of the last models'. Those that are
// new beyond that are paid for once, out of the half of the link that a budget leaves.
type Link struct {
	mu         sync.Mutex
	base       []byte
	missed     float64 // by how much the cached share has lately been under usuallyCached
	unmeasured int     // models since that was measured
}

const usuallyCached = 0.95

// Fit returns what build makes under the budget. If so many names are new that the
// model would take more than twice the hard budget, it calls build once more, and charges for them.
func (l *Link) Fit(budget Budget, build func(Budget) ([]byte, error)) ([]byte, error) {
	l.mu.Lock()
	base, missed := l.base, l.missed
	l.mu.Unlock()
	budget.cached = usuallyCached - missed
	file, err := build(budget)
	if err != nil {
		return nil, err
	}
	first := file
	measure := sync.OnceValues(func() (bytes int, cached float64) {
		if int64(len(first)) <= budget.Soft { // it fits whatever is cached, so a diff is not worth its work
			return len(first), usuallyCached
		}
		var names int
		background.Do(func() { bytes, names = len(Diff(base, first)), nameBytes(first) })
		return bytes, min(float64(len(first)-bytes)/float64(max(names, 1)), usuallyCached)
	})
	if int64(len(file)) > 2*budget.Hard {
		if bytes, cached := measure(); int64(bytes) > 2*budget.Hard && cached < budget.cached {
			budget.cached = cached
			if file, err = build(budget); err != nil {
				return nil, err
			}
		}
	}
	if file, err = budget.hold(file, build); err != nil {
		return nil, err
	}
	l.mu.Lock()
	l.base = file
	go func() { // only the next model waits for this
		defer l.mu.Unlock()
		// A diff costs a second or more. While the center has most names, and the model would be within the hard budget without that, few are enough.
		const rarely, slightly = 8, 0.1
		if l.unmeasured++; base != nil && (l.unmeasured >= rarely || missed > slightly || int64(len(first)) > budget.Hard) {
			l.unmeasured = 0
			// It rises at once and falls by halves, so that the plans do not swing.
			_, cached := measure()
			l.missed = max(usuallyCached-cached, (missed+usuallyCached-cached)/2)
		}
	}()
	return file, nil
}

// hold builds a model again while its attributes take it past the budget. A plan prices them by the values
// that it keeps, which is far too little if the bytes go to saying which keys each span has.
// So it first charges the large services what they took, and then leaves ever less Room.
func (b Budget) hold(file []byte, build func(Budget) ([]byte, error)) (_ []byte, err error) {
	room, link := cmp.Or(b.Room, math.MaxInt64), cmp.Or(b.Hard+b.Hard/4, math.MaxInt64/2) // a small miss is not worth a build
	for try := 0; err == nil && int64(len(file)) > min(room, link) && b.Room != 1; try++ {
		size, limit := int64(len(file)), min(room, link+int64(nameBytes(file)))
		m, unread := OpenAt(size, inMemory(file).read)
		if unread != nil || size <= limit || int64(m.summary.Bytes["attributes"]) < size/2 { // the commit's check reports a bad file
			break
		}
		if try == 0 {
			if b.measured = m.attributesOver(limit / 4); len(b.measured) > 0 {
				file, err = build(b)
				continue
			}
		}
		step := float64(limit) / float64(size) * (0.8 - 0.3*float64(try))
		b.Room = max(int64(step*float64(min(cmp.Or(b.Room, limit), limit))), 1)
		file, err = build(b)
	}
	return file, err
}

// attributesOver returns the bytes of each service's attributes that take more than so many, by its hash.
func (m *Model) attributesOver(least int64) map[uint64]uint64 {
	sizes := map[uint64]uint64{}
	for s, err := range m.services("") {
		if err == nil && s.attrBlob.size > least {
			sizes[span.NewOp(s.Name, "", 0).ServiceHash] = uint64(s.attrBlob.size)
		}
	}
	return sizes
}

// nameBytes returns the bytes of a file's names and symbols.
func nameBytes(file []byte) (n int) {
	texts, _ := textsOf(file)
	for _, s := range texts.Sections {
		n += s.To - s.From
	}
	return n
}

// Finish is Fit in one process. It also returns the model's Reserve, if any.
func (l *Link) Finish(cfg Config, budget Budget, parts ...[Ranges][]byte) (file, reserve []byte, _ error) {
	build, err := mergeAll(cfg, parts, &reserve)
	if err == nil {
		file, err = l.Fit(budget, build)
	}
	return file, reserve, err
}
