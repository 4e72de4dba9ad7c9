package audit

import "testing"

func TestDoctoredRecoveries(t *testing.T) {
	// The last fault ends at second -60, so the deadline is at second 120.
	after := func(doctor func(*Record)) func(*Record) {
		return func(r *Record) { r.LastFault = second(-60); doctor(r) }
	}
	away := []string{"acknowledged data may be on nodes that were away"}
	judgeEach(t, map[string]damage{
		"in time":                    {"", after(func(*Record) {})},
		"a refusal in time":          {"", after(func(r *Record) { r.Attempts[119].Outcome = Refused })},
		"a refusal too late":         {Recovers, after(func(r *Record) { r.Attempts[121].Outcome = Refused })},
		"the clients stop too soon":  {Recovers, after(func(r *Record) { r.Attempts = r.Attempts[:120] })},
		"a window shows too late":    {Recovers, after(func(r *Record) { r.Polls = r.Polls[final:] })},
		"nodes are awaited in time":  {"", after(func(r *Record) { r.Polls[0].Windows[0].Incomplete = away })},
		"nodes are awaited too long": {Recovers, after(func(r *Record) { r.Polls[1].Windows[0].Incomplete = away })},
	})
}
