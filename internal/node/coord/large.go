package coord

import "time"

// Every member renews a lease with the voters, asks after them and watches their keys, so a voter's work grows with its group.
// In a large group that takes much of a small machine. A voter that also did a node's usual work would answer late, leases
// would lapse, and the recovery from that would be more work still.
const (
	// LargeGroup is the number of members above which a group is large. Five voters are then a tenth of it at most.
	LargeGroup = 48
	// othersFirst is how long a dedicated voter, or a spared node, leaves a free role to the other members.
	othersFirst = time.Second
)

func dedicateVoters(members []Member) {
	for i, m := range members {
		members[i].Dedicated = m.Voter && len(members) > LargeGroup
	}
}

// CompareDedicated orders the members that are not Dedicated before those that are.
func CompareDedicated(a, b Member) int {
	switch {
	case a.Dedicated == b.Dedicated:
		return 0
	case a.Dedicated:
		return 1
	}
	return -1
}

// patienceIn returns how long a member of a group waits for one voter before it asks another as well.
// When a large group's voters are slow they are usually all busy, and calls that every member repeats would keep them so.
func patienceIn(members int, usual time.Duration) time.Duration {
	if members > LargeGroup {
		return 4 * usual
	}
	return usual
}
