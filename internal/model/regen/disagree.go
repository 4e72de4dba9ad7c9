package regen

// markDisagreements marks the top of each joined piece that may have another value than its parent only because a tree had no room
// for that value. No shard can flag this, since it sees one end of the cut and most such ends have nothing at the other.
func (e *engine) markDisagreements() {
	for _, j := range e.joints {
		f := &e.facts[j.top]
		if j.top == 0 || f.parent < 0 || f.op.table() == nil || e.facts[f.parent].op.table() == nil {
			continue
		}
		child, parent := e.recipientOf(int(j.top)), e.recipientOf(int(f.parent))
		if child.valueSet.Disagree(child.recipient, parent.valueSet, parent.recipient) || parent.valueSet.Disagree(parent.recipient, child.valueSet, child.recipient) {
			e.trace.Spans[j.top].Coarsened = true
		}
	}
}
