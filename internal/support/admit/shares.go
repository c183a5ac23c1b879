package admit

import "sync"

// Shares counts how much each credential has of something that cannot be waited for.
type Shares struct {
	// Most is one credential's share.
	Most int64

	mu   sync.Mutex
	held map[string]int64
}

// Add counts an amount, which is negative if it is given back. It reports whether the credential is still within its share.
func (s *Shares) Add(credential string, amount int64) (within bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[string]int64{}
	}
	held := s.held[credential] + amount
	if held == 0 {
		delete(s.held, credential)
	} else {
		s.held[credential] = held
	}
	return held <= s.Most
}

// Take counts an amount until release is called. Past the credential's share it counts nothing, and fails with ErrOverloaded.
func (s *Shares) Take(credential string, amount int64) (release func(), _ error) {
	release = func() { s.Add(credential, -amount) }
	if s.Add(credential, amount) {
		return release, nil
	}
	release()
	return func() {}, ErrOverloaded
}
