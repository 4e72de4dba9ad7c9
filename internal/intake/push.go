package intake

import (
	"fmt"

	"github.com/VictoriaMetrics/easyproto"

	"tracefold/internal/model/stacks"
	"tracefold/internal/record"
)

// pushedProfiles decodes a push.v1.PushRequest:
//
//	PushRequest      { repeated RawProfileSeries series = 1 }
//	RawProfileSeries { repeated LabelPair labels = 1; repeated RawSample samples = 2 }
//	LabelPair        { string name = 1; string value = 2 }
//	RawSample        { bytes raw_profile = 1; string ID = 2 }
func pushedProfiles(c *call, body []byte) (*record.Batch, error) {
	g := gathered{call: c}
	if err := eachField(body, 1, g.addSeries); err != nil {
		return nil, err
	}
	return record.ProfileBatch(g.profiles...), nil
}

func (g *gathered) addSeries(series []byte) error {
	labels := map[string]string{}
	err := eachField(series, 1, func(label []byte) error {
		name, value, err := twoFields(label)
		if labels[string(name)] = string(value); len(labels) > MaxLabels {
			return tooLarge.errorf("a series has over %d labels", MaxLabels)
		}
		return err
	})
	if err != nil {
		return err
	}
	u := upload{compact: stacks.Compact, meta: stacks.Meta{Labels: labels}, scope: hashLabels(labels)}
	return eachField(series, 2, func(sample []byte) (err error) {
		if u.data, u.id, err = twoFields(sample); err != nil {
			return err
		}
		return g.add(u)
	})
}

// twoFields returns the bytes of fields 1 and 2.
func twoFields(message []byte) (first, second []byte, err error) {
	if err = eachField(message, 1, func(b []byte) error { first = b; return nil }); err == nil {
		err = eachField(message, 2, func(b []byte) error { second = b; return nil })
	}
	return first, second, err
}

// eachField calls fn with the bytes of each field of a message that has this number.
func eachField(message []byte, number uint32, fn func([]byte) error) (err error) {
	var f easyproto.FieldContext
	for len(message) > 0 {
		if message, err = f.NextField(message); err != nil {
			return notPush(err)
		}
		if f.FieldNum != number {
			continue
		}
		b, ok := f.Bytes()
		if !ok {
			return notPush(fmt.Errorf("field %d has the wrong wire type", number))
		}
		if err := fn(b); err != nil {
			return err
		}
	}
	return nil
}

func notPush(err error) error { return malformed.errorf("not a push.v1.PushRequest: %v", err) }
