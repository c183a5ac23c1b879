package admit

import "sync"

// Size says whether a request has more memory than the usual one.
type Size int64

// A credential may have so many times what is free. So one alone can have three quarters of a Pool for its large requests,
// and its small ones go on beside those. So does large work that will soon give its memory back, or no request could finish.
const (
	Large   Size = 3
	Passing Size = 7
	Small   Size = 15
)

// Pool counts the memory of all credentials against one allowance. It shares that out by dynamic thresholds, as a switch does
// its buffer: what a credential may have is a multiple of what is free. So the sum stays within the allowance however many
// credentials there are, and the heavy ones are refused first. The zero Pool has no bound.
type Pool struct {
	mu               sync.Mutex
	allowance, total int64
	held             map[string]int64
	// heaviest is the credential that had the most when the pool was last told that memory is scarce.
	scarce   bool
	heaviest string
}

// Allow sets the allowance.
func (p *Pool) Allow(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance = bytes
}

// Fits returns how many large requests of some size one credential can have at once, from one up to most.
func (p *Pool) Fits(bytes int64, most int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.allowance == 0 {
		return most
	}
	share := p.allowance / int64(Large+1) * int64(Large)
	return min(max(int(share/bytes), 1), most)
}

// Take counts some bytes if the credential may have them, and reports whether it may.
func (p *Pool) Take(credential string, bytes int64, size Size) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	held, free := p.held[credential]+bytes, p.allowance-p.total-bytes
	switch {
	case bytes == 0:
		return true
	case p.scarce && size != Small, p.allowance > 0 && held > int64(size)*free:
		return false
	}
	p.add(credential, bytes)
	return true
}

// Give undoes a Take.
func (p *Pool) Give(credential string, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(credential, -bytes)
}

func (p *Pool) add(credential string, bytes int64) {
	if p.held == nil {
		p.held = map[string]int64{}
	}
	p.total += bytes
	p.held[credential] += bytes
	if p.held[credential] == 0 {
		delete(p.held, credential)
	}
}

// Bytes returns all that is counted.
func (p *Pool) Bytes() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.total
}

// SetScarce says whether the process is nearly out of memory, whatever has been counted. Meanwhile large requests get no more.
func (p *Pool) SetScarce(scarce bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.scarce = scarce
	for credential, held := range p.held {
		if held > p.held[p.heaviest] {
			p.heaviest = credential
		}
	}
}

// Sheds reports whether a credential's reads must end, because memory is scarce.
func (p *Pool) Sheds(credential string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.scarce && credential == p.heaviest
}
