package admit

import (
	"math"
	"sync"
)

// Size says whether a request has more memory than the usual one.
type Size int64

// A credential may have so many times what is free. So one alone can have three quarters of a Pool for its large requests,
// and its small ones go on beside those. So does large work that will soon give its memory back, or no request could finish.
// A large request that goes out of turn leaves room for those whose turn it is.
const (
	OutOfTurn Size = 1
	Large     Size = 3
	Passing   Size = 7
	Small     Size = 15
)

// Pool counts the memory of all credentials against one allowance. It shares that out by dynamic thresholds, as a switch does
// its buffer: what a credential may have is a multiple of what is free. So the sum stays within the allowance however many
// credentials there are, and the heavy ones are refused first. The zero Pool has no bound.
//
// A slow client can keep memory for hours, so a part of the allowance is reserved for work that waits for no client.
type Pool struct {
	mu                 sync.Mutex
	allowance, reserve int64
	total              use
	used               map[string]use
	// heaviest is the credential that had the most when the pool was last told that memory is scarce.
	scarce   bool
	heaviest string
}

// use is the bytes that have been counted by Take, and by Hold.
type use struct{ kept, held int64 }

func (u use) sum() int64        { return u.kept + u.held }
func (u use) plus(more use) use { return use{u.kept + more.kept, u.held + more.held} }

// Reserve keeps from Take enough of the allowance for one credential to Hold so many bytes.
func (p *Pool) Reserve(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reserve = bytes + bytes/int64(Passing)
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
	share := (p.allowance - p.reserve) / int64(Large+1) * int64(Large)
	return min(max(int(share/bytes), 1), most)
}

// Most returns how much one credential can Hold while no other has any.
func (p *Pool) Most(size Size) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.allowance == 0 {
		return math.MaxInt64
	}
	return p.allowance / int64(size+1) * int64(size)
}

// Take counts some bytes if the credential may have them, and reports whether it may. It may keep them while it waits for a client.
func (p *Pool) Take(credential string, bytes int64, size Size) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	free := p.allowance - p.total.kept - max(p.total.held, p.reserve)
	fits := p.admits(p.used[credential].kept, free, bytes, size)
	if fits {
		p.add(credential, use{kept: bytes})
	}
	return fits
}

// Hold is Take for bytes that are only worked on. They may come from the reserve.
func (p *Pool) Hold(credential string, bytes int64, size Size) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	fits := p.admits(p.used[credential].sum(), p.allowance-p.total.sum(), bytes, size)
	if fits {
		p.add(credential, use{held: bytes})
	}
	return fits
}

// Occupy counts the bytes of upkeep that cannot wait, and is bounded in some other way. Requests have so much less until it leaves.
func (p *Pool) Occupy(bytes int64) (leave func()) {
	count := func(bytes int64) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.total.kept += bytes
	}
	count(bytes)
	return func() { count(-bytes) }
}

// admits reports whether a credential that has some bytes may have more of those that are free.
func (p *Pool) admits(has, free, more int64, size Size) bool {
	switch {
	case more == 0:
		return true
	case p.scarce && size != Small:
		return false
	}
	return p.allowance == 0 || has+more <= int64(size)*(free-more)
}

// Give undoes a Take.
func (p *Pool) Give(credential string, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(credential, use{kept: -bytes})
}

// Release undoes a Hold.
func (p *Pool) Release(credential string, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(credential, use{held: -bytes})
}

func (p *Pool) add(credential string, more use) {
	if p.used == nil {
		p.used = map[string]use{}
	}
	p.total = p.total.plus(more)
	p.used[credential] = p.used[credential].plus(more)
	if p.used[credential] == (use{}) {
		delete(p.used, credential)
	}
}

// Bytes returns all that is counted.
func (p *Pool) Bytes() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.total.sum()
}

// SetScarce says whether the process is nearly out of memory, whatever has been counted. Meanwhile large requests get no more.
func (p *Pool) SetScarce(scarce bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.scarce = scarce
	for credential, used := range p.used {
		if used.sum() > p.used[p.heaviest].sum() {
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
