package attrs

// setQuotas counts the causes of key k by cell, once its piles are final.
func (b *builder) setQuotas(k int, untrimmed *Table) {
	key := &b.t.keys[k]
	if len(key.causes) == 0 {
		return
	}
	causeOf, untrimmedCauseOf := b.t.causeOf(k), untrimmed.causeOf(k)
	for i := range key.causes {
		var n, of [numCells]int64
		for v, cause := range untrimmedCauseOf {
			if int(cause) == i {
				b.eachCell(b.values[b.sources[k][v]].cells, func(cell uint16, m uint32) { n[cell] += int64(m) })
			}
		}
		var shared [2][2]uint32
		for status, p := range key.shared {
			shared[status][0], shared[status][1] = p.share(causeOf, i)
		}
		for c, class := range b.t.classes {
			with, without := key.own(c).share(causeOf, i)
			if with+without == 0 {
				with, without = shared[class.status][0], shared[class.status][1]
			}
			if cells := b.classes[b.order[c]].cells; without == 0 {
				b.eachCell(cells, func(cell uint16, m uint32) { n[cell] -= int64(m) })
			} else if with > 0 {
				b.eachCell(cells, func(cell uint16, m uint32) { of[cell] += int64(m) })
			}
		}
		for cell := range n {
			if n[cell] > 0 && of[cell] >= n[cell] && of[cell] <= int64(b.spans) {
				key.causes[i].quotas = append(key.causes[i].quotas, quota{uint16(cell), uint32(n[cell]), uint32(of[cell])})
			}
		}
	}
}
