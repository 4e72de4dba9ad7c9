package dedup

import "time"

// Late spans put one tick into many files, and a clock that stands still puts it into all. A fingerprint is always
// looked for in the newest and the oldest of the files that are past their horizon. Those between get a tenth of a shard's time.
const (
	newestOld, oldestOld = 32, 8

	effortShare, mostEffort = 10, 8 * time.Second
	// The costs are nominal, so that no verdict depends on the machine's speed.
	readCost, lookCost = time.Millisecond, 200 * time.Nanosecond
)

// effort is what the look-ups in the files between have cost, less what the time since has paid off.
type effort struct{ spent, asOf time.Duration }

// allows reports whether data of that arrival may be looked for in one more file.
func (e *effort) allows(arrival time.Duration) bool {
	if arrival > e.asOf {
		e.spent, e.asOf = max(e.spent-(arrival-e.asOf)/effortShare, 0), arrival
	}
	return e.spent < mostEffort
}

// add notes a look-up in one file that took so many reads.
func (e *effort) add(reads int) { e.spent += lookCost + time.Duration(reads)*readCost }
