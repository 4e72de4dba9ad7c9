package record

// Keep drops the items of all other partitions, to free their memory. It must come before any other use of r.
func (r *Range) Keep(parts PartitionSet) {
	if parts == AllPartitions() {
		return
	}
	for _, s := range r.stretches {
		for kind, all := range &s.items {
			kept := &s.items[kind]
			kept.data = all.append(make([]byte, 0, all.size(parts)), parts)
			for p := range Partitions {
				if kept.ends[p+1] = kept.ends[p]; parts.Has(p) {
					kept.ends[p+1] += all.ends[p+1] - all.ends[p]
				}
			}
		}
	}
}
