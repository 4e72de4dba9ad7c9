package span

import "testing"

func TestACatalogTellsApartValuesWithOneHash(t *testing.T) {
	c, acme := newCatalog(), NewPair("tenant", TypeString, "acme")
	other := NewPair("tenant", TypeString, "other")
	other.Hash = acme.Hash
	first, key := c.NumberPair(other), c.NumberPair(NewOpaquePair("tenant", TypeString))
	if v := c.NumberText(key, []byte("acme")); c.Pair(v).Value != "acme" || c.NumberPair(acme) != v || c.NumberPair(other) != first {
		t.Errorf("acme reads as %q", c.Pair(v).Value)
	}
}
