package search

import "testing"

func TestANumberEqualsNoDimensionThatOnlyAStringCanHave(t *testing.T) {
	for value, texts := range map[string]map[string]bool{
		"7":    {"7": true, "007": false, "+7": false, "7.0": false},
		"1.1":  {"1.1": true, "1.10": false},
		"1e-7": {"0.0000001": true},
		"0":    {"0": true, "-0": true, "0e1234": false},
	} {
		equals, err := Condition{Value: value, Type: Number}.TextTest()
		for text, want := range texts {
			if err != nil || equals(text) != want {
				t.Errorf("%s = %s: want %t (%v)", text, value, want, err)
			}
		}
	}
}
