package archive

import (
	"context"
	"errors"
	"reflect"
	"testing"
)

// The role is checked here and not by route, so a method that is added later must check it too.
func TestEveryMethodAsksWhetherTheUserMaySeeRealTraces(t *testing.T) {
	refused := errors.New("refused")
	a := reflect.ValueOf(&Archive{cfg: Config{Allow: func(context.Context, string) error { return refused }}})
	for i := range a.NumMethod() {
		name, method := a.Type().Method(i).Name, a.Method(i)
		if name == "Run" || name == "Mount" { // they return nothing
			continue
		}
		t.Run(name, func(t *testing.T) {
			kind := method.Type()
			if kind.NumIn() == 0 || kind.In(0) != reflect.TypeFor[context.Context]() || kind.NumOut() == 0 {
				t.Fatal("it cannot know who asks, or cannot refuse")
			}
			args := []reflect.Value{reflect.ValueOf(t.Context())}
			for i := 1; i < kind.NumIn(); i++ {
				args = append(args, reflect.Zero(kind.In(i)))
			}
			if err, _ := method.Call(args)[kind.NumOut()-1].Interface().(error); !errors.Is(err, refused) {
				t.Errorf("it gives %v", err)
			}
		})
	}
}
