// Package mark is the one kind of record by which an answer says that it may not be the whole truth.
//
// Code decides by a mark's Code, and never by its sentence. The sentences are in text.go, and stored.go turns those that were stored back into codes.
// Codes are part of the API, so they never change. docs/reference/marks.md lists them.
package mark

import (
	"cmp"
	"time"

	"tracefold/internal/base/clock"
)

// State is what became of a window.
type State string

// The states. A lost window shows only what other models add to it, and a pending or expired one nothing.
const (
	Applied State = "applied"
	Pending State = "pending"
	Lost    State = "lost"
	Expired State = "expired"
)

// Mark says something about a run of one region's windows.
type Mark struct {
	Region     string
	Start, End time.Time
	State      State
	Reason     Reason // zero if the state says it all
}

// Reason is why some windows are marked. Reasons can be compared with ==.
type Reason struct {
	Code Code
	// Other is the region whose trouble this is, for a code about calls.
	Other string
	// Detail is text that is only shown, such as what an edge has noted.
	Detail string
}

// Code is a kind of reason.
type Code string

// Reason returns the reason that has no more than this code.
func (c Code) Reason() Reason { return Reason{Code: c} }

// In returns the reason with this code that lies in a region.
func (c Code) In(region string) Reason { return Reason{Code: c, Other: region} }

// Sentence returns the sentence of a code that needs neither a region nor a detail.
func (c Code) Sentence() string { return c.Reason().String() }

// With returns the reason with this code and a detail.
func (c Code) With(detail string) Reason { return Reason{Code: c, Detail: detail} }

// The reasons for windows that are not applied, or have no model.
const (
	NeverDelivered Code = "never-delivered"
	UnknownRegion  Code = "unknown-region"
	WindowLost     Code = "window-lost"
	LostAtCenter   Code = "window-lost-at-center"
	ModelLost      Code = "model-lost"
	EarlyModelGone Code = "early-model-expired"
)

// The reasons for which a region may lack data in any answer, or have some twice.
const (
	Down           Code = "down"
	PushedBack     Code = "pushed-back"
	LateTurnedAway Code = "late-spans-refused"
	SealedEarly    Code = "sealed-early"
	DataLost       Code = "data-lost"
	VotersLost     Code = "voters-data-lost"
	ProfilesLost   Code = "profiles-lost"
	Unread         Code = "unread"
	Unchecked      Code = "unchecked"
	RegionRestored Code = "region-restored"
	MaybeRestored  Code = "maybe-restored"
	Noted          Code = "noted" // any other note of a region
)

// The reasons for which the center may lack data in any answer, or have some twice.
const (
	ChainBroken     Code = "chain-broken"
	ConfirmedLost   Code = "confirmed-windows-lost"
	CenterCopied    Code = "center-copied"
	HeldByLostModel Code = "held-by-lost-model"
	EarlySumsGone   Code = "early-spans-expired"
	SecondCounted   Code = "second-model-added"
	SecondLonger    Code = "second-model-longer"
	SecondKept      Code = "second-model-kept"
	ModelRefused    Code = "model-refused"
	MadeAgain       Code = "model-made-again"
	JoinsLost       Code = "joins-lost"
)

// The reasons for which live counts may be missing or too low.
const (
	NoLiveCounts  Code = "no-live-counts"
	WritersSilent Code = "writers-silent"
	LiveRefused   Code = "live-refused"
	LiveFolded    Code = "live-folded"
	LiveCoarsened Code = "live-coarsened"
)

// The reasons for which calls may be missing or misplaced.
const (
	NotJoinedYet    Code = "not-joined-yet"
	OtherLost       Code = "other-end-lost"
	OtherIncomplete Code = "other-end-incomplete"
	OtherExpired    Code = "other-end-expired"
	CalleesTooLate  Code = "callees-too-late"
	CallersTooLate  Code = "callers-too-late"
	CallersDoubted  Code = "callers-not-looked-up"
	CallsMisplaced  Code = "calls-misplaced"
	KeysGivenUp     Code = "keys-given-up"
	KeysMerged      Code = "keys-expired"
	KeysGone        Code = "keys-gone"
	SomeKeysGone    Code = "some-keys-gone"
	OldKeysGone     Code = "old-keys-gone"
	WindowsGone     Code = "callers-expired"
	ModelGone       Code = "callers-model-gone"
	AnswersGone     Code = "keys-lost"
	CallsNotJoined  Code = "calls-not-joined" // one of the last six, as the callers' region has it; see Reason.AtCaller
	Guessed         Code = "callee-guessed"
	MayBeProxied    Code = "maybe-proxied"
	ReceivesCounted Code = "receives-counted"
	ReceivesLeftOut Code = "receives-left-out"
)

// The reasons for which one edge's number of calls may be wrong, as its exact counts show.
const (
	SentDiffers     Code = "sent-differs"
	SentFailedMore  Code = "sent-failed-more"
	ReceivedDiffers Code = "received-differs"
	ReceivedMore    Code = "received-more-than-sent"
	PolledMore      Code = "polled-more"
	FailedAtAddress Code = "failed-at-address"
	SampledApart    Code = "sampled-apart"
)

// OfEdges lists those reasons.
var OfEdges = []Code{SentDiffers, SentFailedMore, ReceivedDiffers, ReceivedMore, PolledMore, FailedAtAddress, SampledApart}

// The reasons that touch only some kinds of answer.
const (
	SpansMisplaced Code = "spans-misplaced"
	TornForNow     Code = "trace-keys-pending"
	Torn           Code = "trace-keys-gone"
	NestingHidden  Code = "nesting-hidden"
	NestingUnknown Code = "nesting-unknown"
	NestedLater    Code = "nested-later"
	FoldedAway     Code = "folded"
	Unjudged       Code = "filter-unknown"
	Filling        Code = "filling"
	PartOfWindow   Code = "part-of-window"
	CoarseStacks   Code = "stacks-coarsened"
	NoExactCounts  Code = "no-exact-counts"
	DetailsGone    Code = "details-expired"
	CountedOnly    Code = "counted-only"
	OtherCounted   Code = "other-end-counted"
)

// Widened only explains an answer, which lacks no data for it. Its Detail is the stored step.
const Widened Code = "widened"

// Explains reports whether an answer with a mark of this code is whole.
func (c Code) Explains() bool { return c == Widened }

// LacksTraces reports whether c marks an answer that lacks traces, or parts of them, which a region only counted.
func (c Code) LacksTraces() bool { return c == CountedOnly || c == OtherCounted }

// TurnedAway reports whether c marks a time in which a region did not take what senders had for it.
func (c Code) TurnedAway() bool { return c == Down || c == PushedBack }

// Compare orders marks by their start.
func Compare(a, b Mark) int {
	return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Reason.Code, b.Reason.Code), cmp.Compare(a.Reason.Other, b.Reason.Other), cmp.Compare(a.Reason.Detail, b.Reason.Detail))
}

// Join makes one of a region's sorted marks that overlap or adjoin, and have the same reason.
// Views show only the first few, so repeats of one reason would hide the others.
func Join(marks []Mark) (joined []Mark) {
	last := map[Reason]int{}
	for _, m := range marks {
		if i, ok := last[m.Reason]; ok && !m.Start.After(joined[i].End) {
			joined[i].End = clock.Later(joined[i].End, m.End)
			continue
		}
		last[m.Reason], joined = len(joined), append(joined, m)
	}
	return joined
}
