package mark

import (
	"encoding/json"
	"strings"
	"time"

	"tracefold/internal/link/spool"
)

const (
	fittedApart = ", as a client and its server share an id and were fitted apart"
	callsFrom   = "calls from {other} may be missing, as "
)

var sentences = map[Code]string{
	NeverDelivered: "the region has never delivered a window",
	UnknownRegion:  "the center knows no region of this name",
	WindowLost:     "{detail}",
	ModelLost:      "the center lost a model, and has only its sums",
	EarlyModelGone: "spans that came early were in a model that has expired",

	Noted:         "{detail}",
	Unread:        "acknowledged data may be on nodes that were away at the seal",
	Unchecked:     spool.Unchecked,
	WithoutModel:  "its own model is lost ({detail}), so it has only spans that came late or early",
	MaybeRestored: "the center was restored from a backup before {detail}, and the region was down then. If it was restored too, what it acknowledged after its backup is lost",

	NotJoinedYet:    "calls from windows that are not delivered or not joined yet may be missing",
	OtherLost:       "calls may be missing, as windows of {other} are lost",
	OtherIncomplete: "calls may be missing, as windows of {other} are incomplete",
	OtherExpired:    "calls to {other} may be missing, as its windows have expired",
	CalleesTooLate:  "calls may be missing, as some spans came too late to be joined with their callers",
	CallersTooLate:  callsFrom + "some of its spans came too late to be joined",
	CallersDoubted:  "calls may be missing, as a shard that restarted, moved or was full could not look up the callers of some spans",
	CallsMisplaced:  "calls may be counted for the wrong caller" + fittedApart,
	KeysGivenUp:     "calls across regions or windows may be missing, as a coarsened model gave up their keys",
	KeysGone:        callsFrom + "it no longer had their keys",
	OldKeysGone:     callsFrom + "it no longer had keys that old",
	WindowsGone:     callsFrom + "its earlier windows had expired",
	ModelGone:       callsFrom + "the center no longer had the model of their callers",
	AnswersGone:     callsFrom + "the center lost their keys",
	CallsNotJoined:  "calls to {other} may be missing, as {detail}",

	SpansMisplaced: "spans may be under the wrong parent" + fittedApart,
	NestingHidden:  "a nested span may be counted as a request" + fittedApart,
	NestingUnknown: "a nested span may be counted as a request, as the keys or the model of its parent were gone",
	NestedLater:    "some of these spans are nested in a span of another model, and the timeline counts each of those as a request",
	FoldedAway:     "some of these spans may be counted under a folded name",
	Unjudged:       "the filter cannot be applied to spans whose dimensions were folded, or did not yet include its key",
	Filling:        "the service's spans usually come late, so more are to come",
	PartOfWindow:   "the range cuts a window, in which regenerated times are not exact, so some traces may be from outside the range",
	DetailsGone:    "profiles or values that came late or early were in a model that expired before they were kept",
	CoarseStacks:   "stacks were coarsened, so light functions may be missing",

	Widened:        "data of this age is kept in steps of {detail}, so the range or the step was widened to those",
	Polls:          "some messages are counted from receive spans, as their service has shown no consumer spans; one of those may have brought several messages, or none",
	PollsUncounted: "some receive spans have no consumer spans to match, and are not counted as messages, since their service has made consumer spans for others; if it has stopped making those, messages from its topic are missing",
	QueriesMerged:  "some database spans under another are counted with it as one call, as a driver's under a mapper's would be; if a callback made them, calls to that database are missing",
}

// String returns the reason as a sentence for a person.
func (r Reason) String() string {
	return strings.Replace(strings.Replace(sentences[r.Code], "{other}", r.Other, 1), "{detail}", r.Detail, 1)
}

// AtCaller takes the reason why a region lacks calls from another, and returns it as that other region has it.
func (r Reason) AtCaller(callees string) Reason {
	why := strings.TrimPrefix(sentences[r.Code], callsFrom)
	if r.Code == KeysGone {
		why = "this region no longer had their keys"
	}
	return Reason{CallsNotJoined, callees, why}
}

// encoded is a mark in JSON, as the API shows it and as it is stored.
type encoded struct {
	Region   string    `json:"region"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	State    State     `json:"state"`
	Sentence string    `json:"reason,omitempty"`
	Code     Code      `json:"code,omitempty"`
	Other    string    `json:"other_region,omitempty"`
	Detail   string    `json:"detail,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (m Mark) MarshalJSON() ([]byte, error) {
	return json.Marshal(encoded{m.Region, m.Start, m.End, m.State, m.Reason.String(), m.Reason.Code, m.Reason.Other, m.Reason.Detail})
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Mark) UnmarshalJSON(b []byte) error {
	var e encoded
	err := json.Unmarshal(b, &e)
	if *m = (Mark{e.Region, e.Start, e.End, e.State, Reason{e.Code, e.Other, e.Detail}}); e.Code == "" && e.Sentence != "" {
		m.Reason = fromOldSentence(e.Sentence)
	}
	return err
}

// fromOldSentence converts what releases up to 732badbd stored. They stored only the marks of calls that were not joined, and only as sentences.
func fromOldSentence(sentence string) Reason {
	other, _, _ := strings.Cut(strings.TrimPrefix(sentence, "calls from "), " may be missing")
	for _, code := range []Code{KeysGone, OldKeysGone, WindowsGone, ModelGone, AnswersGone} {
		if r := code.In(other); r.String() == sentence {
			return r
		}
	}
	return Noted.With(sentence)
}
