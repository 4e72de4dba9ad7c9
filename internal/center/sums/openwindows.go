package sums

import (
	"slices"
	"time"
)

// OpenWindows returns the windows before a time in which a whole file counts calls that a callee's span
// may yet answer, and those in which it counts calls from CallerNotSeen.
func OpenWindows(data []byte, indexBytes int, before time.Time) (open, unseen []time.Time, _ error) {
	x, err := ReadIndex(data[:indexBytes])
	if err != nil {
		return nil, nil, err
	}
	add := func(windows *[]time.Time, r *Row) {
		if !slices.ContainsFunc(*windows, r.Window.Equal) {
			*windows = append(*windows, r.Window)
		}
	}
	for i := range x.Len() {
		err := x.Parts(Calls, data[x.Offset(Calls, i):x.Offset(Calls, i+1)])(func(rows []byte) error {
			return x.Scan(rows, new(Row), before.After, func(r *Row) {
				if r.Kind == FromUnseen {
					add(&unseen, r)
				} else if r.Marks&Open != 0 || r.Kind == ToHost {
					add(&open, r)
				}
			})
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return open, unseen, nil
}
