package test

import (
	"testing"
	"time"

	"tracefold/internal/span"
)

func TestTheWaitForCallsThatOnlySomeCalleesAnswerIsNotTheCallersWork(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		request := func(perSecond float64, waits time.Duration, callee ...flow) flow {
			call := flow{Service: "api", Operation: "GET stock", Kind: span.KindClient, Takes: waits, Calls: callee}
			return flow{Service: "api", Operation: "GET /", PerSecond: perSecond, Takes: 2 * time.Millisecond, Calls: []flow{call}}
		}
		return []flow{
			request(14, time.Millisecond, flow{Service: "stock", Operation: "GET /item", Takes: 20 * time.Millisecond}),
			request(6, after(m, 10, 400*time.Millisecond, 20*time.Millisecond)), // answered in another region, or not at all
		}
	})
	s.visit("service?service=api")
	s.sees("#card-time", "Waiting for calls that api makes")
}
