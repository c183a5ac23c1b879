package lru

import "testing"

func TestTheLeastRecentlyUsedValuesMakeRoom(t *testing.T) {
	c := New[rune](10, func(size int64) int64 { return size })
	expect := func(want string) {
		t.Helper()
		var kept []rune
		for _, key := range "abcde" {
			if _, ok := c.Peek(key); ok {
				kept = append(kept, key)
			}
		}
		if string(kept) != want {
			t.Fatalf("it keeps %q, and not %q", string(kept), want)
		}
	}
	for _, key := range "aabc" {
		c.Put(key, 3)
	}
	expect("abc")
	c.Get('a')
	c.Peek('b')
	c.Put('d', 3)
	expect("acd")
	c.Put('e', 11)
	expect("acd")
	c.Remove('d')
	c.Put('e', 4)
	expect("ace")
	c.Put('b', 6)
	expect("be")
}
