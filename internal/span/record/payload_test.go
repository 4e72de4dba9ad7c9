package record

import (
	"math/rand/v2"
	"testing"
)

func TestPayloadsOfManyServicesAreBounded(t *testing.T) {
	const services, payload = 2000, 3000
	p, random := newPolicy(), rand.New(rand.NewPCG(1, 2))
	kept := 0
	for trace := range 100 {
		for service := range uint64(services) {
			if p.use(service); p.judge(p.state(1), random.Uint64(), payload, uint8(trace)) != omit {
				kept += payload
			}
		}
	}
	if kept > allUnrepeatedBytes+services*scarceBytes {
		t.Errorf("kept %d MiB of payloads", kept>>20)
	}
	p.use(0)
	statement := random.Uint64()
	if first, second := p.judge(p.state(2), statement, payload, 1), p.judge(p.state(2), statement, payload, 2); first != inline || second != admit {
		t.Errorf("another key's long value got the verdicts %d and %d", first, second)
	}
}
