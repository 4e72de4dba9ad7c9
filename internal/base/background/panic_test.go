package background

import (
	"fmt"
	"strings"
	"testing"
)

// The edge recovers from a fault in the model's code. Otherwise each leader in turn would die of the same model.
func TestAPanicReachesTheCaller(t *testing.T) {
	defer enabled.Store(enabled.Swap(true))
	for name, run := range map[string]func(func()){
		"Do":   Do,
		"Each": func(fn func()) { _ = Each(3, func(_, _ int) error { fn(); return nil }) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if text := fmt.Sprint(recover()); !strings.Contains(text, "a fault") || !strings.Contains(text, "panic_test.go") {
					t.Errorf("it lacks the cause or its place: %s", text)
				}
			}()
			run(func() { panic("a fault") })
		})
	}
}
