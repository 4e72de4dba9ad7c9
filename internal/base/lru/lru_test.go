package lru

import "testing"

func TestTheLeastRecentlyUsedGoFirst(t *testing.T) {
	c := New[string, int](10)
	c.Add("a", 1, 4)
	c.Add("b", 2, 4)
	c.Add("a", 3, 5)
	c.Add("c", 4, 4)
	if _, ok := c.Get("b"); ok || c.weight != 9 {
		t.Errorf("kept b: %v, with a weight of %d", ok, c.weight)
	}
	c.Add("heavy", 5, 99)
	if v, _ := c.Get("heavy"); v != 5 || c.weight != 99 {
		t.Errorf("got %d, with a weight of %d", v, c.weight)
	}
	c.Remove("heavy")
	if _, ok := c.Get("heavy"); ok || c.weight != 0 {
		t.Errorf("kept what was removed: %v, with a weight of %d", ok, c.weight)
	}
}
