package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"coppice.dev/coppice/internal/client/backup"
)

const (
	barColumns = 20
	// refBytes is what a ref counts as, beside its history, in how far a job has got.
	refBytes = 16 << 10
)

// showProgress draws a bar until it is stopped, and gives the job somewhere to warn. On a terminal the bar stays in
// place, and elsewhere it is a line every few seconds.
func showProgress(w io.Writer, job *backup.Job) (stop func(finished bool)) {
	every, begin, end := 5*time.Second, "", "\n"
	if file, ok := w.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		every, begin, end = 200*time.Millisecond, "\r\x1b[K", ""
	}
	job.Warn = func(message string) { fmt.Fprintf(w, "%swarning: %s\n", begin, message) }
	var drawing sync.WaitGroup
	stopped := make(chan struct{})
	drawing.Go(func() {
		for {
			select {
			case <-time.After(every):
				fmt.Fprint(w, begin, progressBar(job, false), end)
			case <-stopped:
				return
			}
		}
	})
	return func(finished bool) {
		close(stopped)
		drawing.Wait()
		fmt.Fprint(w, begin)
		if finished {
			fmt.Fprintln(w, progressBar(job, true))
		}
	}
}

func progressBar(job *backup.Job, finished bool) string {
	refs, bytes := job.Refs.Load(), job.Bytes.Load()
	allRefs, allBytes, percent := refs, bytes, 100
	if !finished {
		allRefs, allBytes = max(refs, job.TotalRefs.Load()), max(bytes, job.TotalBytes.Load())
		percent = int(100 * (bytes + refs*refBytes) / (allBytes + allRefs*refBytes + 1))
	}
	bar := strings.Repeat("=", percent*barColumns/100)
	text := fmt.Sprintf("[%-*s] %3d%%  %s of %s", barColumns, bar, percent, inBytes(bytes), inBytes(allBytes))
	if allRefs > 0 {
		text += fmt.Sprintf(", %d of %d refs", refs, allRefs)
	}
	return text
}
