package admit

import "sync"

// Heat counts the requests under way that need each key, so that one which needs several can tell whose queue to join.
// Its zero value is ready for use.
type Heat[K comparable] struct {
	mu       sync.Mutex
	requests map[K]int
}

// Join counts a request until it calls leave, and returns the first of its keys that the most requests need.
func (h *Heat[K]) Join(keys []K) (hottest K, leave func()) {
	h.add(keys, +1)
	h.mu.Lock()
	defer h.mu.Unlock()
	hottest = keys[0]
	for _, key := range keys {
		if h.requests[key] > h.requests[hottest] {
			hottest = key
		}
	}
	return hottest, func() { h.add(keys, -1) }
}

func (h *Heat[K]) add(keys []K, change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.requests == nil {
		h.requests = map[K]int{}
	}
	for _, key := range keys {
		h.requests[key] += change
		if h.requests[key] == 0 {
			delete(h.requests, key)
		}
	}
}
