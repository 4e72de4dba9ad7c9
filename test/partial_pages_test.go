package test

import (
	"fmt"
	"testing"

	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

func TestPagesSayWhatTheirFiguresLeaveOut(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) (flows []flow) {
		call := flow{Service: "shop", Operation: "charge", Kind: span.KindClient, Takes: 400 * ms, Failing: 1, Attrs: map[string]string{"peer.service": "pay"}}
		if m < played/2 {
			call.Takes, call.Failing, call.Calls = ms, 0, []flow{{Service: "pay", Operation: "charge", Takes: 20 * ms}}
		}
		flows = append(flows, flow{Service: "shop", Operation: "GET /", PerSecond: 1, Takes: ms, Calls: []flow{call}})
		for id := range 5 {
			f := flow{Service: "cart", Operation: "GET /", PerSecond: 1, Takes: 10 * ms, Attrs: map[string]string{"tenant": fmt.Sprint("t", id)}}
			if id == 0 {
				f.Takes = after(m, played/2, ms, 100*ms)
			}
			flows = append(flows, f)
		}
		for i := 0; m == 3 && i < stacks.MaxVersions+8; i++ {
			flows = append(flows, flow{Service: "shop", Stack: "main", Version: fmt.Sprint(i), Cores: 1})
		}
		for i := 0; m == float64(int(m)) && i < 101; i++ {
			flows = append(flows, flow{Service: fmt.Sprint("job", i), Operation: "run", PerSecond: 20, Takes: ms, Failing: after(m, played/2, 1.0, 0)})
		}
		return flows
	})
	s.visit("service?service=shop&vs=none")
	s.sees("#callees", "% unanswered")
	s.visit("attributes?service=cart&vs=none")
	s.sees("#slow", "t0", "% of its spans")
	s.lacks("#slow", "≥")
	s.visit("profile?service=shop&version=39")
	s.sees("main", "whole versions may be missing")
	s.visit("?")
	s.sees("#changes", "Only the first 100 are listed")
}
