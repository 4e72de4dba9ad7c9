package query_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"testing/synctest"

	"tracefold/internal/link/spool"
	"tracefold/internal/testenv"
)

// The fixture is this drawing as the edges of release 732badbd sealed it, with claims and with span indexes that are searched by key.
var oldDrawing = drawing{seed: 3, traces: 120, cut: true}

// Regions are upgraded one by one, so each kind of model must find its parents in each kind of span index.
func TestTheCutsOfRelease732badbdAreJoinedWithTodays(t *testing.T) {
	testenv.Long(t)
	var old struct {
		Windows [3][]struct {
			Model     []byte
			SpanIndex []byte `json:"Reserve"`
		}
	}
	file, err := os.Open("testdata/cuts-732badbd.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(text).Decode(&old)
	}
	if err != nil {
		t.Fatal(err)
	}
	windows, truth := oldDrawing.draw(t)
	for upgraded := range 3 {
		t.Run(fmt.Sprint("upgraded=", upgraded), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAsking(t)
				for minute := range windows[0] {
					for region := range windows {
						w := windows[region][minute]
						if was := old.Windows[region][minute]; region >= upgraded {
							w = spool.Window{Start: w.Start, Model: was.Model, SpanIndex: was.SpanIndex}
						}
						a.seal(region, w)
					}
					a.settled()
				}
				compareTallies(t, "the center against the spans", told(t, a.settled()), truth)
			})
		})
	}
}
