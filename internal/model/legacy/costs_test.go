package legacy_test

import (
	"errors"
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span/cost"
)

func TestTheModelsOfEachReleaseAreDividedAmongTheirServicesOrSayThatTheyCannotBe(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		for name, file := range f.files {
			list, err := open(t, file).Costs(t.Context(), cost.Choice{Limit: 3})
			if strings.Contains(t.Name(), "2a0b32d") {
				if !errors.Is(err, model.ErrNoCosts) {
					t.Errorf("%s is of version 2, and gives %v", name, err)
				}
			} else if want := int64(len(bare(t, file))); err != nil || list.Bytes != want || (len(list.Services) == 0) != (len(open(t, file).Summary().Windows) == 0) {
				t.Errorf("%s has %d bytes, and gives %+v, %v", name, want, list, err)
			}
		}
	})
}
