package intake

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/VictoriaMetrics/easyproto"
	"github.com/go-faster/jx"

	"tracefold/internal/model/stacks"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/span/record"
	"tracefold/internal/span/redact"
	"tracefold/internal/span/redact/former"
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
	return g.batch()
}

// maxJSONValues bounds the series of a push in JSON, and the values of each. It has room for the most profiles and labels.
const maxJSONValues = 60 * MaxPushedProfiles

// pushedJSON decodes a PushRequest in protobuf's JSON form.
func pushedJSON(c *call, body []byte) (*record.Batch, error) {
	buf, err := c.buffer(len(body))
	if err != nil {
		return nil, err
	}
	g := gathered{call: c}
	unread := bytes.Count(body, []byte(`"rawProfile"`)) + bytes.Count(body, []byte(`"raw_profile"`))
	var seen int
	request := struct{ Series eachElement }{func(text []byte) error {
		if seen++; seen > maxJSONValues {
			return tooLarge.errorf("the request has too many series for its limit of %d profiles", MaxPushedProfiles)
		}
		series, profiles, err := seriesFromJSON(buf[:0], text)
		if unread -= profiles; err != nil {
			return err
		}
		return g.addSeries(series)
	}}
	if err := json.Unmarshal(body, &request); err != nil {
		if failed, ok := errors.AsType[elementError](err); ok {
			return nil, failed.error
		}
		return nil, notPush(err)
	}
	if unread > 0 { // unknown fields are ignored, but not with a profile in them
		return nil, notPush(errors.New(`profiles belong in "series", "samples" and "rawProfile"`))
	}
	return g.batch()
}

// eachElement decodes a JSON array by a call for each element, so that only one is in memory.
type eachElement func([]byte) error

// elementError is what such a call returned.
type elementError struct{ error }

func (fn eachElement) UnmarshalJSON(array []byte) error {
	d := jx.DecodeBytes(array)
	if d.Next() == jx.Null {
		return nil
	}
	return d.Arr(func(d *jx.Decoder) error {
		element, err := d.Raw()
		if err != nil {
			return err
		}
		if err := fn(element); err != nil {
			return elementError{err}
		}
		return nil
	})
}

// seriesFromJSON appends a RawProfileSeries in protobuf to dst, and says how many profiles it has.
func seriesFromJSON(dst, text []byte) (_ []byte, profiles int, _ error) {
	if bytes.Count(text, []byte(","))+bytes.Count(text, []byte("{")) > maxJSONValues {
		return nil, 0, tooLarge.errorf("a series has over %d labels or %d profiles", MaxLabels, MaxPushedProfiles)
	}
	var series struct {
		Labels  []struct{ Name, Value string }
		Samples []struct {
			ID         string
			RawProfile string
			ProtoName  string `json:"raw_profile"`
		}
	}
	if err := json.Unmarshal(text, &series); err != nil {
		return nil, 0, notPush(err)
	}
	var m easyproto.Marshaler
	out := m.MessageMarshaler()
	for _, l := range series.Labels {
		label := out.AppendMessage(1)
		label.AppendString(1, l.Name)
		label.AppendString(2, l.Value)
	}
	for _, s := range series.Samples {
		profile, err := otlpfile.AppendBase64(nil, []byte(cmp.Or(s.RawProfile, s.ProtoName)))
		if err != nil {
			return nil, 0, notPush(err)
		}
		sample := out.AppendMessage(2)
		sample.AppendBytes(1, profile)
		sample.AppendString(2, s.ID)
	}
	return m.Marshal(dst), len(series.Samples), nil
}

func (g *gathered) addSeries(series []byte) error {
	labels := map[string]string{}
	err := eachField(series, 1, func(label []byte) error {
		name, value, err := twoFields(label)
		labels[string(name)] = string(value)
		if len(labels) > MaxLabels {
			return tooLarge.errorf("a series has over %d labels", MaxLabels)
		}
		return err
	})
	if err != nil {
		return err
	}
	u := upload{compact: stacks.Compact, meta: stacks.Meta{Labels: blanked(labels, redact.Value)}}
	u.meta.Type = u.meta.Labels["__name__"]
	u.formerLabels, u.sentService = blanked(labels, former.Value), cmp.Or(labels["service_name"], labels["service.name"])
	u.scopes = scopes(labels, labels, func(labels map[string]string, blank blanker) uint64 { return hashLabels(blanked(labels, blank)) })
	u.sender, u.other = u.scopes[0], slices.Contains(stacks.OtherTypes, u.meta.Type)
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
