package ledger

import (
	"testing"
	"time"
)

func TestKeysThatDoNotAllFitAreMostlyFoundAgain(t *testing.T) {
	column := make([]byte, 1000)
	c, found := &keyCache{limit: 30 * rangeBytes("keys", column), byWindow: map[int64]map[string][]byte{}}, 0
	for newest := range int64(3) {
		found = 0
		for minute := newest - 31; minute <= newest; minute++ {
			if _, ok := c.get(time.Unix(60*minute, 0), "keys"); ok {
				found++
			} else {
				c.add(time.Unix(60*minute, 0), "keys", column)
			}
		}
	}
	if found != 30 || c.bytes > c.limit {
		t.Errorf("the last step found %d of 32 windows, in %d bytes", found, c.bytes)
	}
}
