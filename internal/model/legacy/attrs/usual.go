package attrs

import (
	"slices"

	"tracefold/internal/model/values"
)

// Usual looks at the spans of an operation for a key that most of them have. It
// returns the value if 99% of those have the same one, and else "".
func (t *Table) Usual(op int, name string) (value string, has bool) {
	i := slices.IndexFunc(t.keys, func(k key) bool { return k.name == name })
	if i < 0 {
		return "", false
	}
	k := &t.keys[i]
	var spans, with float64
	shares := map[uint32]float64{}
	c, _ := slices.BinarySearchFunc(t.classes, classID{op: int32(op)}, func(c class, id classID) int { return c.compare(id) })
	for ; c < len(t.classes) && int(t.classes[c].op) == op; c++ {
		p := t.subset(k, c)
		spans += float64(t.classes[c].count)
		each := float64(t.classes[c].count) / float64(p.total())
		for _, valueCount := range p {
			if valueCount.value != absent {
				shares[valueCount.value] += each * float64(valueCount.n)
				with += each * float64(valueCount.n)
			}
		}
	}
	for v, share := range shares {
		if share >= 0.99*with && !k.pairs[v].Opaque {
			value = values.Text(k.pairs[v])
		}
	}
	return value, with > spans/2
}
