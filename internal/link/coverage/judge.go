package coverage

import "slices"

// Judge decides which of some models count. No two that count conflict, and a span that counted once always does.
type Judge struct {
	counted func(ID) bool // before the first Admit
	records []*Record
	changed map[ID]bool
	fixed   []ID
}

// NewJudge takes the models that the center has near those to come. They must include each that conflicts with one to come, or
// with one that does not count. counted answers for any model, and is false for one that the center lacks.
func NewJudge(records []*Record, counted func(ID) bool) *Judge {
	return &Judge{counted: counted, records: slices.Clip(records), changed: map[ID]bool{}}
}

// Counts reports whether a model counts now.
func (j *Judge) Counts(id ID) bool {
	if counts, ok := j.changed[id]; ok {
		return counts
	}
	return j.counted(id)
}

// Fix keeps a model from beginning or ceasing to count.
func (j *Judge) Fix(id ID) { j.fixed = append(j.fixed, id) }

// Admit takes a new model. It counts if it conflicts with none that does, or if it can replace those.
//
// One history's models divide the frames of a grace period between them, so it may take several to replace one model of
// another history. Each of them is refused until the last has come.
func (j *Judge) Admit(r *Record) {
	j.records, j.changed[r.ID] = append(j.records, r), false
	j.try([]*Record{r})
	for _, other := range j.records {
		if !j.Counts(other.ID) {
			j.try(j.withSkipped(other))
		}
	}
}

// Assume takes a new model that counts whatever its coverage is.
func (j *Judge) Assume(r *Record) { j.records, j.changed[r.ID] = append(j.records, r), true }

// withSkipped returns r and the models that it passed over, directly or not, as far as those do not count.
func (j *Judge) withSkipped(r *Record) []*Record {
	set := []*Record{r}
	for i := 0; i < len(set); i++ {
		for _, other := range j.records {
			if _, skipped := set[i].Skipped[other.ID]; skipped && !j.Counts(other.ID) && !slices.Contains(set, other) {
				set = append(set, other)
			}
		}
	}
	return set
}

// try has some models count, unless that would count a span twice or lose one. It replaces no model unless that may add a span.
func (j *Judge) try(set []*Record) bool {
	after := map[ID]bool{}
	var gained, displaced Ranges
	for _, r := range set {
		if slices.ContainsFunc(set, r.Conflicts) {
			return false
		}
		after[r.ID], gained = true, Union(gained, r.Took)
		for _, rival := range j.records {
			if j.Counts(rival.ID) && r.Conflicts(rival) {
				after[rival.ID], displaced = false, Union(displaced, rival.Took)
			}
		}
	}
	countsAfter := func(id ID) bool {
		counts, changes := after[id]
		return counts || !changes && j.Counts(id)
	}
	if slices.ContainsFunc(j.fixed, func(id ID) bool { return countsAfter(id) != j.Counts(id) }) {
		return false
	}
	if len(displaced) > 0 && (!j.settled(countsAfter).Contains(displaced) || j.settled(j.Counts).Contains(gained)) {
		return false
	}
	for id, counts := range after {
		j.changed[id] = counts
	}
	return true
}

// settled returns the ranges that would be counted whole, if some models counted.
func (j *Judge) settled(counts func(ID) bool) Ranges {
	var all [][]Range
	for _, r := range j.records {
		if counts(r.ID) {
			all = append(all, r.settles(counts))
		}
	}
	return Union(all...)
}

// Standings returns that of each model that the judge was given.
func (j *Judge) Standings() map[ID]Standing {
	all := map[ID]Standing{}
	var settled Ranges
	for _, r := range j.records {
		if all[r.ID] = Counted; j.Counts(r.ID) {
			continue
		}
		if settled == nil {
			settled = j.settled(j.Counts)
		}
		if all[r.ID] = Refused; settled.Contains(r.Took) {
			all[r.ID] = Settled
		}
	}
	return all
}
