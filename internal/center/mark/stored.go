package mark

import (
	"encoding/json"
	"strings"
)

// The link and the ledger hold reasons as sentences, and the hashes that chain a region's windows cover those.
// This file is the only place that looks inside one.

// stored is the codes whose sentences some release has stored. None of those has both a region and a detail.
var stored = []Code{
	Down, PushedBack, LateTurnedAway, SealedEarly, DataLost, VotersLost, ProfilesLost, Unread, Unchecked, RegionRestored, MaybeRestored,
	ChainBroken, HeldByLostModel, EarlySumsGone, SecondCounted, SecondLonger, SecondKept, MadeAgain, JoinsLost,
	KeysGone, SomeKeysGone, OldKeysGone, WindowsGone, ModelGone, AnswersGone,
}

// Read returns the reason of a stored note or mark. Its String is always the sentence that was stored.
func Read(sentence string) Reason { return read(sentence, stored, Noted) }

// ReadLoss is Read for what the record of a lost window says.
func ReadLoss(sentence string) Reason { return read(sentence, []Code{LostAtCenter}, WindowLost) }

func read(sentence string, codes []Code, otherwise Code) Reason {
	for _, code := range codes {
		before, rest, _ := strings.Cut(sentences[code], "{")
		blank, after, _ := strings.Cut(rest, "}")
		filled, ok := strings.CutPrefix(sentence, strings.TrimSuffix(before, " "))
		if !ok || !strings.HasSuffix(filled, after) {
			continue
		}
		r := code.Reason()
		switch filled = strings.TrimPrefix(strings.TrimSuffix(filled, after), " "); blank {
		case "other":
			r.Other = filled
		case "detail":
			r.Detail = filled
		}
		if r.String() == sentence {
			return r
		}
	}
	return otherwise.With(sentence)
}

// Stored is marks in the layout that the ledger's records have, which is without their codes.
type Stored []Mark

// MarshalJSON implements json.Marshaler.
func (ms Stored) MarshalJSON() ([]byte, error) {
	all := make([]encoded, len(ms))
	for i, m := range ms {
		all[i] = encoded{Region: m.Region, Start: m.Start, End: m.End, State: m.State, Sentence: m.Reason.String()}
	}
	return json.Marshal(all)
}
