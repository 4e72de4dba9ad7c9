package analysis

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThoseWhoWaitShareAnAnswerThatWasBegunAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all rounds
		var askers sync.WaitGroup
		made, errFirst := 0, errors.New("the first answer fails")
		for i := range 30 {
			askers.Go(func() {
				asked := time.Now()
				answer, err := all.do(t.Context(), "overview", func() (any, error) {
					began := time.Now()
					time.Sleep(time.Second)
					if made++; made == 1 {
						return nil, errFirst
					}
					return began, nil
				})
				if (err != nil) != (i == 0) || err == nil && answer.(time.Time).Before(asked) || time.Since(asked) > 2*time.Second {
					t.Errorf("asker %d, at %v, waited %v for %v, %v", i, asked, time.Since(asked), answer, err)
				}
			})
			time.Sleep(99 * time.Millisecond)
		}
		if askers.Wait(); made != 4 || len(all.questions) > 0 {
			t.Errorf("%d answers were made, and %d questions are left", made, len(all.questions))
		}
	})
}
