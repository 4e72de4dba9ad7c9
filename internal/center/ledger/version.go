package ledger

import "fmt"

// Replaced is closed once there is a later view.
func (v *View) Replaced() <-chan struct{} { return v.replaced }

// SumsVersion changes whenever a region delivers a window, or a step of its joins changes its sums.
func (v *View) SumsVersion() string {
	var b []byte
	for _, r := range v.Regions {
		if b = fmt.Appendln(b, r.Name, r.Next.UnixNano()); len(r.Records) > 0 {
			last := r.Records[len(r.Records)-1]
			b = fmt.Appendln(b, last.Joins.joinsFile().Name, last.Ahead.joinsFile().Name)
		}
	}
	return string(b)
}
