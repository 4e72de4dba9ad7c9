package leader

import (
	"slices"

	"tracefold/internal/edge/position"
)

// droppedAtIntake returns the keys that intake dropped from all that the next model can hold: the log positions, and the deferred records.
func droppedAtIntake(snap *position.Snapshot) []string {
	var lists [][]string
	for _, c := range snap.Positions {
		if len(c.Ranges) > 0 {
			lists = append(lists, c.Dropped)
		}
	}
	for _, f := range snap.State.Deferred {
		lists = append(lists, f.Dropped)
	}
	return common(lists)
}

// common returns the keys that are in every list, and none if there is no list.
func common(lists [][]string) []string {
	if len(lists) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(lists[0]), func(key string) bool {
		return slices.ContainsFunc(lists, func(list []string) bool { return !slices.Contains(list, key) })
	})
}
