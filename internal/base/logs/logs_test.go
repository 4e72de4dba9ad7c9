package logs

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestABlockedLogHoldsNobodyUpAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, pipe := io.Pipe()
		w, line := NewWriter(pipe), strings.Repeat("x", 1023)+"\n"
		_, _ = io.WriteString(w, "first\n")
		synctest.Wait()
		for range mostWaiting/len(line) + 7 {
			_, _ = io.WriteString(w, line)
		}
		w.Flush()
		go func() {
			w.Flush()
			_, _ = io.WriteString(w, "last\n")
			w.Flush()
			pipe.Close()
		}()
		all, _ := io.ReadAll(r)
		rest, ok := strings.CutPrefix(string(all), "first\n"+strings.Repeat(line, mostWaiting/len(line)))
		if !ok || !strings.HasSuffix(rest, "lines=7\nlast\n") || strings.Count(rest, "\n") != 2 {
			t.Errorf("the log has %d bytes, and ends in %q", len(all), all[max(len(all)-200, 0):])
		}
	})
}
