package attrs

import (
	"math/bits"
	"slices"

	"tracefold/internal/span"
)

// valueSet is what is left of the subset of one class, or of a shared one.
type valueSet struct {
	pool          // without the value counts that are assigned by quota
	subset subset // as in the table
	key    *keyState
	stakes []stake
	// needed is how many spans of the group with the serial number group draw from it.
	group  uint64
	needed uint32
	// The hash that was last sought in it, and its value count.
	sought uint64
	found  pick
}

// stake is a value set's share of a cause.
type stake struct {
	cause *causeState
	left  uint32
}

// causeState is what is left of a cause, among the spans of one status.
type causeState struct {
	pool
	number int8
	strong bool
	share  float32      // of the service's spans that have the key
	quotas []quotaState // by cell/2, from first
	first  uint16
	none   quotaState
}

// quotaState is what is left of a quota.
type quotaState struct {
	n, of uint32
	odds  float32
	due   float32 // the n that the odds of the spans that are left add up to
}

func (c *causeState) quota(cell uint16) *quotaState {
	if at := int(cell/2) - int(c.first); at >= 0 && at < len(c.quotas) {
		return &c.quotas[at]
	}
	return &c.none
}

// chance returns how likely a span with some tilt is to have the cause: by its
// odds alone, and so that the quota is met.
func (q *quotaState) chance(tilt float32) (plain, paced float32) {
	odds := q.odds * tilt
	plain = odds / (1 + odds)
	return plain, plain * float32(q.n) / max(q.due, plain, 1e-9)
}

// recipient is where a span stands among the causes of a key.
type recipient struct {
	cell  uint16
	tilts *[maxKeyCauses]float32
}

// face is a value's hash, and its pair unless it is absent or a resource.
type face struct {
	hash uint64
	pair *span.Pair
}

// keyState is what is left of one key of one table.
type keyState struct {
	faces  []face   // by value
	byHash []uint32 // an open-addressed table of values plus one
	*key
	hash    uint64 // of its name; 0 for the resource
	causeOf []int8
	shared  [2]*valueSet
	staked  map[int]*valueSet // by class: the own value sets that have a stake
	// lenders are value sets whose value counts go to those that quotas left short, by status. The last is asked first.
	lenders [2][]*valueSet
}

// valueOf returns the value with a hash, or -1.
func (k *keyState) valueOf(hash uint64) int32 {
	if k.byHash == nil {
		k.byHash = make([]uint32, 2<<bits.Len(uint(len(k.faces))))
		for v, f := range k.faces {
			*k.entry(f.hash) = uint32(v + 1)
		}
	}
	return int32(*k.entry(hash)) - 1
}

func (k *keyState) entry(hash uint64) *uint32 {
	for i := hash; ; i++ {
		if e := &k.byHash[i&uint64(len(k.byHash)-1)]; *e == 0 || k.faces[*e-1].hash == hash {
			return e
		}
	}
}

func (k *keyState) newValueSet(p subset) *valueSet {
	return &valueSet{pool: newPool(slices.Clone(p)), subset: p, key: k}
}

// valueSet returns the value set of a class. It must be asked for once.
func (k *keyState) valueSet(class int, status int32) *valueSet {
	if h := k.staked[class]; h != nil {
		return h
	}
	if p := k.own(class); len(p) > 0 {
		return k.newValueSet(p)
	}
	if k.shared[status] == nil {
		k.shared[status] = k.newValueSet(k.key.shared[status])
	}
	return k.shared[status]
}

// setCauses moves the causes' value counts out of the value sets, into pools that are assigned by quota.
func (k *keyState) setCauses(t *Table, number int) {
	k.causeOf, k.staked = t.causeOf(number), map[int]*valueSet{}
	var shares [maxKeyCauses]float32
	var present float32
	for v, n := range k.counts()[1:] {
		present += float32(n)
		if k.causeOf[v+1] >= 0 {
			shares[k.causeOf[v+1]] += float32(n)
		}
	}
	for status := range int32(2) {
		states := make([]causeState, len(k.causes))
		k.shared[status] = k.stake(k.key.shared[status], states, status)
		for c, class := range t.classes {
			if p := k.own(c); class.status == status && len(p) > 1 {
				k.staked[c] = k.stake(p, states, status)
			}
		}
		for i := range states {
			s := &states[i]
			s.pool, s.number, s.share = newPool(settle(s.valueCounts)), int8(i), shares[i]/present
			s.strong = k.causes[i].strong()
			for _, q := range k.causes[i].quotas {
				if int32(q.cell&failedBit) != status {
					continue
				}
				if s.quotas == nil {
					s.first = q.cell / 2
				}
				s.quotas = append(append(s.quotas, make([]quotaState, int(q.cell/2-s.first)-len(s.quotas))...),
					quotaState{q.n, q.of, fromSteps(int(q.odds)), float32(q.n)})
			}
		}
	}
}

// stake returns the value set of a subset, and adds to causes the value counts that it gives up.
func (k *keyState) stake(p subset, causes []causeState, status int32) *valueSet {
	h := &valueSet{subset: p, key: k}
	var moved [maxKeyCauses]bool
	for i := range causes {
		if with, without := p.share(k.causeOf, i); with > 0 && without > 0 {
			moved[i] = true
			h.stakes = append(h.stakes, stake{&causes[i], with})
		}
	}
	var rest subset
	for _, c := range p {
		if i := k.causeOf[c.value]; i >= 0 && moved[i] {
			causes[i].valueCounts = append(causes[i].valueCounts, c)
		} else {
			rest = append(rest, c)
		}
	}
	h.pool = newPool(rest)
	if len(h.stakes) > 0 {
		k.lenders[status] = append(k.lenders[status], h)
	}
	return h
}

// pick is a value count that a span can be assigned.
type pick struct {
	from  *pool // nil if all value counts are gone, and the value is drawn from the table
	at    int
	value uint32
}

func (d *pool) pick(at int) pick { return pick{d, at, d.valueCounts[at].value} }

// peek draws a value count for a span, and leaves it in its pool.
func (h *valueSet) peek(at recipient, r *rng) pick {
	if len(h.stakes) == 0 {
		if h.left > 0 {
			return h.pick(h.pool.peek(r))
		}
		return pick{value: h.subset.draw(r)}
	}
	var earlier uint32 // spans of the cell that stronger causes will take
	luck := r.float()
	for _, s := range h.stakes {
		c, q := s.cause, s.cause.quota(at.cell)
		if q.n == 0 || c.left == 0 {
			continue
		}
		_, chance := q.chance(at.tilts[c.number])
		if luck -= chance; luck < 0 || q.of <= q.n+earlier || h.left == 0 && s.left > 0 {
			return c.pick(c.peek(r))
		}
		earlier += q.n
	}
	if h.left > 0 {
		return h.pick(h.pool.peek(r))
	}
	return h.borrow(at.cell, r)
}

// review may overrule a value count that a span was to get from its trace or by a rule.
// Left to those, a cause would go to the wrong spans, and what remained of its
// quotas to whichever spans came last.
func (h *valueSet) review(p pick, at recipient, r *rng) pick {
	luck := r.float()
	for _, s := range h.stakes {
		c, q := s.cause, s.cause.quota(at.cell)
		if q.n == 0 || c.left == 0 {
			continue
		}
		plain, paced := q.chance(at.tilts[c.number])
		lenience, behind := float32(4), 2*(paced-plain)
		if c.strong { // the least change that turns a chance of c.share into paced
			lenience = 1
			behind = max(behind, paced-c.share)
		}
		if p.from == &c.pool {
			if r.float()*c.share > lenience*paced {
				return h.peek(at, r)
			}
			return p
		}
		if luck -= max(behind, 0); luck < 0 {
			return c.pick(c.peek(r))
		}
	}
	return p
}

// borrow finds a value count for a span whose value set has only causes left, when its cell has none.
func (h *valueSet) borrow(cell uint16, r *rng) pick {
	for lenders := &h.key.lenders[cell&failedBit]; len(*lenders) > 0; *lenders = (*lenders)[:len(*lenders)-1] {
		if l := (*lenders)[len(*lenders)-1]; l.left > 0 {
			return l.pick(l.pool.peek(r))
		}
	}
	for _, s := range h.stakes {
		if s.cause.left > 0 {
			return s.cause.pick(s.cause.peek(r))
		}
	}
	return pick{value: h.subset.draw(r)}
}

// locate finds the value count of the value with a hash.
func (h *valueSet) locate(hash uint64) {
	h.sought, h.found = hash, pick{}
	value := h.key.valueOf(hash)
	if value < 0 {
		return
	}
	from := &h.pool
	for _, s := range h.stakes {
		if s.cause.number == h.key.causeOf[value] {
			from = &s.cause.pool
		}
	}
	if at := from.valueCounts.find(uint32(value)); at >= 0 {
		h.found = from.pick(at)
	}
}

// seek returns a value count of the value with a hash for a span in a cell, and how many such spans can have one.
func (h *valueSet) seek(hash uint64, cell uint16) (p pick, room uint32) {
	if h.sought != hash || hash == 0 {
		h.locate(hash)
	}
	if p = h.found; p.from == nil {
		return p, 0
	}
	room = p.from.valueCounts[p.at].n
	var earlier uint32
	for _, s := range h.stakes {
		c, q := s.cause, s.cause.quota(cell)
		if p.from == &c.pool {
			return p, min(room, q.n)
		}
		if q.n > 0 && c.left > 0 {
			earlier += q.n
			room = min(room, max(q.of, earlier)-earlier)
		}
	}
	return p, room
}

// take uses up a value count for a span.
func (h *valueSet) take(p pick, at recipient) {
	if p.from != nil {
		p.from.remove(p.at)
	}
	for i := range h.stakes {
		s := &h.stakes[i]
		q := s.cause.quota(at.cell)
		if q.n > 0 {
			plain, _ := q.chance(at.tilts[s.cause.number])
			q.of -= min(q.of, 1)
			q.due -= plain
		}
		if p.from != &s.cause.pool {
			continue
		}
		q.n -= min(q.n, 1)
		if s.left == 0 { // so it will have a value count to spare
			if lenders := &h.key.lenders[at.cell&failedBit]; len(*lenders) == 0 || (*lenders)[len(*lenders)-1] != h {
				*lenders = append(*lenders, h)
			}
		}
		s.left -= min(s.left, 1)
	}
}

// scarcity is small if a span has few others to swap values with, or is far likelier than others to have a cause.
func (h *valueSet) scarcity(at recipient) uint32 {
	n, least := h.left, ^uint32(0)
	for _, s := range h.stakes {
		n += s.left
		if q := s.cause.quota(at.cell); q.n > 0 {
			if _, chance := q.chance(at.tilts[s.cause.number]); chance > 2*s.cause.share {
				least = min(least, uint32(float32(q.of)*s.cause.share/chance))
			}
		}
	}
	return min(n, least)
}
