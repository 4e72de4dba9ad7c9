package stacks

// Bytes is about the memory that m takes, with the series that it was given and keeps.
func (m *Merger) Bytes() (n int64) {
	for _, g := range m.groups {
		if n += g.series.Bytes(); g.builder != nil {
			n += int64(64*len(g.builder.vertices) + 120*len(g.builder.names))
		}
	}
	return n
}
