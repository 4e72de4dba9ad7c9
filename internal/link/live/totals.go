package live

import (
	"tracefold/internal/span"
)

// Statuses is how many statuses there are.
const Statuses = int(span.StatusError) + 1

// StatusLabels are the values of the label status_code, by span.Status.
var StatusLabels = [Statuses]string{"STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"}

// Totals adds up reports for as long as they come, which makes counters that never fall. The zero value is empty.
type Totals struct {
	Services map[string]*Total
	bytes    int // of their durations
}

// Total is one service's.
type Total struct {
	ByStatus [Statuses]Durations
	Last     int64 // the latest tick whose report had the service
}

// Add adds a report. It reports false if it left out a service, or moved a duration to another bucket, for lack of room.
func (t *Totals) Add(r *Report) (whole bool) {
	if whole = true; t.Services == nil {
		t.Services = map[string]*Total{}
	}
	for name, cells := range r.Services {
		total := t.Services[string(name)]
		if total == nil && len(t.Services) >= MaxServices {
			whole = false
			continue
		} else if total == nil {
			total = new(Total)
			t.Services[string(name)] = total
		}
		total.Last = max(total.Last, r.Tick)
		for c := range cells.All {
			d := &total.ByStatus[c.Status]
			for bucket, n := range c.Buckets {
				if t.bytes >= tableBytes && d.Counts != nil {
					near := min(max(bucket, d.First), d.First+len(d.Counts)-1)
					bucket, whole = near, whole && near == bucket
				}
				t.bytes += d.Add(bucket, n)
			}
		}
	}
	return whole
}

// Forget removes the services for which gone is true.
func (t *Totals) Forget(gone func(name string, last int64) bool) {
	for name, total := range t.Services {
		if gone(name, total.Last) {
			for _, d := range total.ByStatus {
				t.bytes -= 8 * len(d.Counts)
			}
			delete(t.Services, name)
		}
	}
}
