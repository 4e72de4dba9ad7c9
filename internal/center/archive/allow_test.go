package archive

import (
	"context"
	"errors"
	"reflect"
	"testing"

	"tracefold/internal/center/query"
)

// A method that is added later is tested too. This archive has no parts, so one that goes on without asking panics.
func TestEveryMethodAsksBeforeItGivesRealTraces(t *testing.T) {
	a := reflect.ValueOf(&Archive{cfg: Config{Allow: func(context.Context, string) error { return query.ErrForbidden }}})
	for method, call := range a.Methods() {
		if method.Name == "Run" || method.Name == "Mount" {
			continue
		}
		arguments := []reflect.Value{reflect.ValueOf(t.Context())}
		for i := 1; i < call.Type().NumIn(); i++ {
			arguments = append(arguments, reflect.Zero(call.Type().In(i)))
		}
		results := call.Call(arguments)
		if err, _ := results[len(results)-1].Interface().(error); !errors.Is(err, query.ErrForbidden) || !results[0].IsZero() {
			t.Errorf("%s gives %v and %v", method.Name, results[0], err)
		}
	}
}
