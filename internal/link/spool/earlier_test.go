package spool

import (
	"fmt"
	"testing"
	"time"
)

func TestTheHeadKeepsTheLatestRunsThatSealed(t *testing.T) {
	var h head
	for n := range int64(40) {
		h.noteSealer(fmt.Sprint(n/2), time.Unix(n+1, 0))
	}
	e := Entry{Sealer: "next", Earlier: h.Sealers}
	if len(h.Sealers) != mostSealers || !e.Follows("18", time.Unix(38, 0)) || e.Follows("18", time.Unix(39, 0)) || e.Follows("0", time.Unix(1, 0)) {
		t.Error(h.Sealers)
	}
}
