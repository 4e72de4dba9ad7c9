package model

import (
	"testing"
	"time"

	"tracefold/internal/model/stacks"
)

func TestAStoredProfilesVersionLosesItsCredential(t *testing.T) {
	if got := SeriesWithout(nil, time.Time{}, &stacks.Series{Key: stacks.Key{Version: "/a?token=b"}}).Version; got != "/a?token=REDACTED" {
		t.Errorf("the version is %q", got)
	}
}
