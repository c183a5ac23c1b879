package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"coppice.dev/coppice/test/faults/rig"
)

// cacheFaults befall a `coppice cache`, through which more readers go. Each ends once a clone comes through again.
var cacheFaults = []fault{
	cacheFault("cache-kill", func(r *run) error {
		for range 3 {
			r.cache.Kill()
			r.blink()
			if err := r.cache.Start(); err != nil {
				return err
			}
			r.blink()
		}
		return nil
	}),
	cacheFault("cache-pause", func(r *run) error {
		r.cache.Signal(syscall.SIGSTOP)
		r.linger()
		r.cache.Signal(syscall.SIGCONT)
		return nil
	}),
	cacheFault("cache-resets", func(r *run) error {
		for range 8 {
			r.cache.Reset()
			r.blink()
		}
		return nil
	}),
	cacheFault("cache-cut", func(r *run) error {
		defer r.cache.Cut()()
		ctx, cancel := context.WithTimeout(r.ctx, r.Timeout)
		defer cancel()
		if _, err := r.load.CloneThrough(ctx, r.cache.URL); !strings.Contains(fmt.Sprint(err), "cannot reach its home") {
			return r.broke("cached", fmt.Errorf("a cache that was cut off did not say so, but: %w", err))
		}
		return nil
	}),
	cacheDiskFault("cache-rot", func(path string) {
		if data, _ := os.ReadFile(path); len(data) > 0 {
			data[rand.N(len(data))] ^= 1 << rand.N(8)
			_ = os.WriteFile(path, data[:len(data)-rand.N(2)], 0o600) // The cache may have dropped it.
		}
	}),
	cacheDiskFault("cache-empty", func(path string) { _ = os.RemoveAll(filepath.Dir(path)) }),
}

func cacheFault(name string, play func(*run) error) fault {
	return fault{name: name, needs: func(c Config) bool { return c.Cache }, play: func(r *run) error {
		if err := play(r); err != nil {
			return err
		}
		return r.broke("cached", r.await(r.Timeout, func() error {
			_, err := r.load.CloneThrough(r.ctx, r.cache.URL)
			return err
		}))
	}}
}

// cacheDiskFault harms every file of the cache, again and again. That may fail no clone.
func cacheDiskFault(name string, harm func(path string)) fault {
	return cacheFault(name, func(r *run) error {
		harmed := 0
		for range 8 {
			paths, _ := filepath.Glob(filepath.Join(r.cache.Dir, "*", "*", "*")) // The pattern is sound.
			for _, path := range paths {
				harm(path)
			}
			if isOwn, err := r.load.CloneThrough(r.ctx, r.cache.URL); err != nil && isOwn {
				return r.broke("cached", fmt.Errorf("a bad disk failed a clone: %w", err))
			}
			harmed += len(paths)
			time.Sleep(time.Second / 2)
		}
		r.say("  %d files were harmed", harmed)
		if harmed == 0 {
			return r.broke("cached", errors.New("the cache kept nothing"))
		}
		return nil
	})
}

// startCache starts the cache and its readers.
func (r *run) startCache() (stop func(), err error) {
	if r.cache, err = rig.StartCache(r.cluster); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	var readers sync.WaitGroup
	readers.Go(func() { r.load.ReadThrough(ctx, r.cache.URL) })
	readers.Go(func() { r.rewriter.ReadThrough(ctx, r.cache.URL) })
	return func() {
		cancel()
		readers.Wait()
		r.cache.Close()
	}, nil
}
