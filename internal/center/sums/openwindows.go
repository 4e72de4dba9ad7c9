package sums

import (
	"slices"
	"time"
)

// OpenWindows returns the windows in which a whole file counts calls that a callee's span may yet answer.
func OpenWindows(data []byte, indexBytes int) (windows []time.Time, _ error) {
	x, err := ReadIndex(data[:indexBytes])
	if err != nil {
		return nil, err
	}
	unseen := func(window time.Time) bool { return !slices.ContainsFunc(windows, window.Equal) }
	for i := range x.Len() {
		err := x.Parts(Calls, data[x.Offset(Calls, i):x.Offset(Calls, i+1)])(func(rows []byte) error {
			return x.Scan(rows, new(Row), unseen, func(r *Row) {
				if (r.Marks&Open != 0 || r.Kind == ToHost) && unseen(r.Window) {
					windows = append(windows, r.Window)
				}
			})
		})
		if err != nil {
			return nil, err
		}
	}
	return windows, nil
}
