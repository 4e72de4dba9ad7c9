package mark

import (
	"encoding/json"
	"strings"
	"time"

	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
)

const (
	fittedApart = ", as a client and its server share an id and were fitted apart"
	callsFrom   = "calls from {other} may be missing, as "
	inPieces    = "traces may be in pieces, as keys of {other} "
)

// sentences has each code's words. Those of the codes in stored.go are also on disk, so they cannot be reworded.
var sentences = map[Code]string{
	NeverDelivered: "the region has never delivered a window",
	UnknownRegion:  "the center knows no region of this name",
	WindowLost:     "{detail}",
	LostAtCenter:   "the center {detail}",
	ModelLost:      "the center lost a model, and has only its sums",
	EarlyModelGone: "spans that came early were in a model that has expired",

	Down:           spool.Down + " {detail}",
	PushedBack:     spool.PushedBack + " {detail}",
	LateTurnedAway: spool.LateTurnedAway,
	SealedEarly:    spool.SealedEarly,
	DataLost:       spool.DataLost,
	VotersLost:     "{detail}, so acknowledged data may be lost",
	ProfilesLost:   spool.ProfilesLost,
	Unread:         "acknowledged data may be on nodes that were away at the seal",
	Unchecked:      spool.Unchecked,
	RegionRestored: "the region started from copies of its data at {detail}, and what it acknowledged after they were made is lost",
	MaybeRestored:  "the center was restored from a backup before {detail}, and the region was down then. If it was restored too, what it acknowledged after its backup is lost",
	Noted:          "{detail}",

	ChainBroken:     "{detail}, and what was lost may have held some of its spans",
	ConfirmedLost:   "the center lacks later windows that it had confirmed, and those may have held some of its spans",
	CenterCopied:    "the center started from a copy of its data, and does not know yet whether it had confirmed later windows",
	HeldByLostModel: "the lost model of {detail} held some of its data",
	EarlySumsGone:   "spans that came early have expired",
	SecondCounted:   "a second model of {detail} was added, so resends may be counted twice, and calls to other models may be missing",
	SecondLonger:    "the model of {detail} has longer windows, and the spans of each count at its start",
	SecondKept:      "the region sealed the window of {detail} a second time, and that model was not applied",
	ModelRefused:    "the model of {detail} was not applied, as it may share spans with another, and its other spans are not counted",
	MadeAgain:       "the model of {detail} was applied and also made again, so some spans may be counted twice",
	JoinsLost:       "the center lost some calls between regions or windows",

	NoLiveCounts:  "the center has no live counts of that time",
	WritersSilent: "the live counts may be too low, as they lack those of {detail}",
	LiveRefused:   "the live counts may be too low, as the region turned senders away",
	LiveFolded:    "some services' live counts are under (other services), for lack of room",
	LiveCoarsened: "the live durations are within {detail}, to fit the link",

	NotJoinedYet:    "calls from windows that are not delivered or not joined yet may be missing",
	OtherLost:       "calls may be missing, as windows of {other} are lost",
	OtherIncomplete: "calls may be missing, as windows of {other} are incomplete",
	OtherExpired:    "calls to {other} may be missing, as its windows have expired",
	CalleesTooLate:  "calls may be missing, as some spans came too late to be joined with their callers",
	CallersTooLate:  callsFrom + "some of its spans came too late to be joined",
	CallersDoubted:  "calls may be missing, as a shard that restarted, moved or was full could not look up the callers of some spans",
	CallsMisplaced:  "calls may be counted for the wrong caller" + fittedApart,
	KeysGivenUp:     "calls across regions or windows may be missing, as a coarsened model gave up their keys",
	KeysMerged:      "calls may be missing, as the center no longer had the keys of windows that old",
	KeysGone:        callsFrom + "it no longer had their keys",
	SomeKeysGone:    callsFrom + "it had given up some keys for room",
	OldKeysGone:     callsFrom + "it no longer had keys that old",
	WindowsGone:     callsFrom + "its earlier windows had expired",
	ModelGone:       callsFrom + "the center no longer had the model of their callers",
	AnswersGone:     callsFrom + "the center lost their keys",
	CallsNotJoined:  "calls to {other} may be missing, as {detail}",
	Guessed:         "failed calls that name no service count for the one that answered their like, and may have been meant for another; set peer.service on their spans",
	MayBeProxied:    "some calls that no span answered may have passed a proxy that sends no spans, and then also count from " + sums.CallerNotSeen + "; {detail}",
	ReceivesCounted: "receive spans count as messages, but their service had consumer spans later, so they may have been empty polls, or count twice",
	ReceivesLeftOut: "messages may be missing, as receive spans state them, and the consumer spans by which their service's messages count have not followed",

	SentDiffers:     "the number of calls may be wrong, as the caller sent more or fewer, and its spans may be layers of one call or calls of their own",
	SentFailedMore:  "failed calls may be missing, as more of the spans that the caller sent have failed",
	ReceivedDiffers: "the number of calls may be wrong, as the callee received more or fewer, and its spans may be polls, layers of one request or requests of their own",
	ReceivedMore:    "calls may count twice, as the callee received more than the caller has spans for",
	PolledMore:      "messages may be missing, as more polls say that they brought one",
	FailedAtAddress: "these failed calls may belong to a service that answered other calls to this address",
	SampledApart:    "the estimated number of calls may be wrong, as the two ends are sampled differently; each end's own estimate is right",

	SpansMisplaced: "spans may be under the wrong parent" + fittedApart,
	TornForNow:     inPieces + "have not come yet",
	Torn:           inPieces + "are gone",
	NestingHidden:  "a nested span may be counted as a request" + fittedApart,
	NestingUnknown: "a nested span may be counted as a request, as the keys or the model of its parent were gone",
	NestedLater:    "some of these spans are nested in a span of another model, and the timeline counts each of those as a request",
	FoldedAway:     "some of these spans may be counted under a folded name",
	Unjudged:       "the filter cannot be applied to spans whose dimensions were folded, or did not yet include its key",
	Filling:        "the service's spans usually come late, so more are to come",
	PartOfWindow:   "the range cuts a window, in which regenerated times are not exact, so some traces may be from outside the range",
	CoarseStacks:   "stacks were coarsened, so light functions may be missing",
	CountedOnly:    "the region was overloaded and only counted some traces, which are in no tree, call or attribute value; {detail}",
	OtherCounted:   "traces that cross into {other} may be in pieces, as that region was overloaded and only counted some; there, {detail}",
	NoExactCounts:  "an earlier release summed some of these windows, so what was sent and received in those is not known",
	DetailsGone:    "profiles or values that came late or early were in a model that expired before they were kept",
	Widened:        "data of this age is kept in steps of {detail}, so the range or the step was widened to those",
}

// String returns the reason as a sentence for a person.
func (r Reason) String() string {
	before, after, detailed := strings.Cut(sentences[r.Code], "{detail}")
	if before = strings.Replace(before, "{other}", r.Other, 1); detailed && r.Detail+after == "" {
		return strings.TrimRight(before, "; ")
	} else if detailed {
		return before + r.Detail + after
	}
	return before
}

// AtCaller takes the reason why a region lacks calls from another, and returns it as that other region has it.
func (r Reason) AtCaller(callees string) Reason {
	why := strings.TrimPrefix(sentences[r.Code], callsFrom)
	if r.Code == KeysGone {
		why = "this region no longer had their keys"
	}
	return Reason{CallsNotJoined, callees, why}
}

// encoded is a mark in JSON.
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

// UnmarshalJSON implements json.Unmarshaler. A stored mark has only its sentence, and so has the answer of a center up to 1672ed94.
func (m *Mark) UnmarshalJSON(b []byte) error {
	var e encoded
	err := json.Unmarshal(b, &e)
	if *m = (Mark{e.Region, e.Start, e.End, e.State, Reason{e.Code, e.Other, e.Detail}}); e.Code == "" && e.Sentence != "" {
		m.Reason = Read(e.Sentence)
	}
	return err
}
