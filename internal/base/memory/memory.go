// Package memory is the one budget from which all large parts of an edge node take their memory.
//
// Each use is sure of a part, and the rest goes to whichever asks first. The budget only counts:
// a holder asks how much it may hold, and has its own way to stay within that.
package memory

import (
	"math"
	"slices"
	"sync"
)

// Use is what memory is held for.
type Use int

// The uses, and what each does when it has no more room.
const (
	Connections Use = iota // idle ones are closed
	Requests               // senders are pushed back
	Traces                 // those being gathered are passed on early
	Windows                // a shard's logs, tables and chunks, until the commit: values are left out, and intake is limited
	Merge                  // an owner's chunks and slots: they are fetched or merged again when needed
	Other                  // what the heap holds besides. It is measured, and leaves the others less
	Uses                   // how many there are
)

var uses = [Uses]struct {
	name       string
	sure, most int64 // percent
}{{"connections", 2, 40}, {"requests", 18, 18}, {"traces", 14, 14}, {"windows", 30, 100}, {"merge", 10, 10}, {"other", 0, 100}}

func (u Use) String() string { return uses[u].name }

// Budget is a number of bytes. A nil Budget has no limit.
type Budget struct {
	limit int64

	mu          sync.Mutex
	held        [Uses]int64
	weights     [Uses]int64 // of the open accounts
	live        int64       // at the last collection
	unexplained [3]int64    // at the latest collections
}

// NewBudget returns a budget of that many bytes.
func NewBudget(bytes int64) *Budget { return &Budget{limit: bytes} }

// Filled returns what a use holds, as a part of the most that it may.
func (b *Budget) Filled(u Use) float64 {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return float64(b.held[u]) / float64(b.room(u))
}

// Held returns what each use holds.
func (b *Budget) Held() (held [Uses]int64) {
	if b == nil {
		return held
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held
}

func (b *Budget) sure(u Use) int64 { return b.limit / 100 * uses[u].sure }

// room is what the other uses neither hold nor are sure of. Nothing is kept free for requests:
// they hold much only for moments, and then take the room that is left for garbage.
func (b *Budget) room(of Use) int64 {
	room := b.limit
	for u := range Uses {
		if u != of && u != Requests {
			room -= max(b.held[u], b.sure(u))
		}
	}
	return min(max(room, b.sure(of)), b.limit/100*uses[of].most)
}

// Measure notes how much of the heap is live, of which the accounts explain some.
func (b *Budget) Measure(live int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.live = live
	for _, held := range b.held[:Other] {
		live -= held
	}
	// A collection also finds garbage live, and accounts change while it runs, so the least of some is taken.
	b.unexplained = [...]int64{live, b.unexplained[0], b.unexplained[1]}
	b.held[Other] = max(slices.Min(b.unexplained[:]), 0)
}

// Account is what one holder, such as a tenure, has of a budget. It is safe for concurrent use.
// A nil Account has no limit.
type Account struct {
	budget *Budget
	use    Use
	weight int64
	held   int64
	closed bool
}

// Open returns an empty account, which must be closed.
func (b *Budget) Open(u Use) *Account { return b.OpenPart(u, 1) }

// OpenPart is Open for a use that has several holders. Each is sure of a part by its weight, which is above 0, and may have what the others leave.
func (b *Budget) OpenPart(u Use, weight int64) *Account {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.weights[u] += weight
	return &Account{budget: b, use: u, weight: weight}
}

// Fixed returns an account of that many bytes, outside any node's budget.
func Fixed(bytes int64) *Account { return NewBudget(bytes).Open(Other) }

// Allowed is how much the account may hold now, in all.
func (a *Account) Allowed() int64 {
	allowed := a.partOf((*Budget).room)
	a.change(func() { allowed = max(allowed, a.budget.room(a.use)-a.budget.held[a.use]+a.held) })
	return allowed
}

// Sure is how much it may hold whatever the other uses do.
func (a *Account) Sure() int64 { return a.partOf((*Budget).sure) }

func (a *Account) partOf(whole func(*Budget, Use) int64) int64 {
	if a == nil {
		return math.MaxInt64 / 16 // so that callers can multiply it
	}
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	return whole(b, a.use) * a.weight / max(b.weights[a.use], a.weight)
}

// Short reports whether the last collection found more than the whole budget live.
func (a *Account) Short() (short bool) {
	a.change(func() { short = a.budget.live > a.budget.limit })
	return short
}

// Tight reports whether it found over three quarters of it live. Each collection then frees so little that a cache costs more than it saves.
func (a *Account) Tight() (tight bool) {
	a.change(func() { tight = a.budget.live > a.budget.limit/4*3 })
	return tight
}

// Set notes that the account holds that many bytes, allowed or not.
func (a *Account) Set(bytes int64) { a.change(func() { a.held = bytes }) }

// Add notes that the account holds that many more bytes, or fewer if that is negative.
func (a *Account) Add(bytes int64) { a.change(func() { a.held += bytes }) }

// Close gives everything back. Later changes count for nothing.
func (a *Account) Close() {
	a.change(func() {
		a.held, a.closed = 0, true
		a.budget.weights[a.use] -= a.weight
	})
}

// Room is how much more the account may hold. It is negative if it holds too much.
func (a *Account) Room() int64 {
	allowed := a.Allowed()
	a.change(func() { allowed -= a.held })
	return allowed
}

func (a *Account) change(fn func()) {
	if a == nil {
		return
	}
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if before := a.held; !a.closed {
		fn()
		b.held[a.use] += a.held - before
	}
}
