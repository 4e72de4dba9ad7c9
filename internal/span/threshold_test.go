package span

import "testing"

func TestTheThresholdOfATraceState(t *testing.T) {
	for state, want := range map[string]string{
		"ot=th:c": "c", "a=b, \tot=rv:1;th:08 ,c=d": "08", "ot=th:C;th:0123456789abcde;th:0123456789abcd": "0123456789abcd",
		"": "", "ot=": "", "ot= ": "", "ot=th:": "", "ot=th:;th:c": "", "ot=rv:1,ot=th:c": "", "not=th:c": "", "a=th:c": "", "ot=th:c ;": "", ",, ": "",
	} {
		if from, to := Threshold(state); state[from:to] != want {
			t.Errorf("%q has the threshold %q, want %q", state, state[from:to], want)
		}
	}
}
