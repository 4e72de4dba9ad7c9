package values

import "testing"

func TestAnOwnerTellsApartValuesWithOneHash(t *testing.T) {
	var o Owner
	o.begin()
	defer o.Release()
	k, words := new(key), []string{"a", "b", "c"}
	for i := range 2 * len(words) {
		if id, fresh := o.place(7, k, []byte(words[i%3])); o.values[id].word != words[i%3] || fresh != (i < 3) {
			t.Errorf("%q has the place of %q", words[i%3], o.values[id].word)
		}
	}
}
