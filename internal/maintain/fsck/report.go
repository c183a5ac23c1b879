package fsck

import (
	"sync"
	"sync/atomic"
)

// maxFindings bounds the failures and the warnings that a Report lists (I7).
const maxFindings = 100

// Report is what a check has found so far.
type Report struct {
	Done bool `json:"done"`
	// OK is set once the check is done, if it had no failures.
	OK bool `json:"ok"`

	Refs    int64 `json:"refs"`
	Objects int64 `json:"objects"`
	Packs   int64 `json:"packs"`
	// LFSFiles count among the packs too.
	LFSFiles int64 `json:"lfs_files"`
	// Bytes counts each pack once. ShortPacks are readable, but have fewer sound copies than they should.
	Bytes      int64 `json:"bytes"`
	ShortPacks int64 `json:"short_packs"`
	// LostPacks have no sound copy, and must be mended from a backup or a clone.
	LostPacks int64 `json:"lost_packs"`
	// LostFormerPacks are lost too, but belong to history that a ref has left.
	LostFormerPacks int64 `json:"lost_former_packs"`

	// Failures are history that is wrong or cannot be read. Warnings are what repair will see to, or what no ref needs.
	Failures []Finding `json:"failures"`
	Warnings []Finding `json:"warnings"`
}

// Finding is something wrong with a ref, or with the whole check if Ref is empty.
type Finding struct {
	Ref     string `json:"ref,omitempty"`
	Message string `json:"message"`
}

// tally is a Report in the making.
type tally struct {
	refs, objects, packs, lfsFiles, bytes, shortPacks, lostPacks, lostFormerPacks, failures atomic.Int64

	mu             sync.Mutex
	failed, warned []Finding
}

func (t *tally) fail(ref string, err error) {
	t.failures.Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.failed) < maxFindings || ref == "" {
		t.failed = append(t.failed, Finding{ref, err.Error()})
	}
}

func (t *tally) warn(ref, message string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.warned) < maxFindings {
		t.warned = append(t.warned, Finding{ref, message})
	}
}

func (t *tally) report(done bool) Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Report{
		Done: done, OK: done && len(t.failed) == 0,
		Refs: t.refs.Load(), Objects: t.objects.Load(), Packs: t.packs.Load(), LFSFiles: t.lfsFiles.Load(),
		Bytes: t.bytes.Load(), ShortPacks: t.shortPacks.Load(), LostPacks: t.lostPacks.Load(), LostFormerPacks: t.lostFormerPacks.Load(),
		Failures: append([]Finding{}, t.failed...), Warnings: append([]Finding{}, t.warned...),
	}
}
