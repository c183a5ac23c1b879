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

// showProgress draws the bar of a backup or a restore until it is stopped, and gives the job somewhere to warn.
func showProgress(w io.Writer, job *backup.Job) (stop func(finished bool)) {
	tell, stop := showBar(w, func(finished bool) string { return progressBar(job, finished) })
	job.Warn = func(message string) { tell("warning: " + message) }
	return stop
}

// showBar draws a bar until it is stopped, below the lines that are told. On a terminal the bar stays in
// place, and elsewhere it is a line every few seconds.
func showBar(w io.Writer, draw func(finished bool) string) (tell func(string), stop func(finished bool)) {
	every, begin, end := 5*time.Second, "", "\n"
	if file, ok := w.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		every, begin, end = 200*time.Millisecond, "\r\x1b[K", ""
	}
	tell = func(line string) { fmt.Fprint(w, begin, line, "\n") }
	var drawing sync.WaitGroup
	stopped := make(chan struct{})
	drawing.Go(func() {
		for {
			select {
			case <-time.After(every):
				fmt.Fprint(w, begin, draw(false), end)
			case <-stopped:
				return
			}
		}
	})
	return tell, func(finished bool) {
		close(stopped)
		drawing.Wait()
		fmt.Fprint(w, begin)
		if finished {
			fmt.Fprintln(w, draw(true))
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
	text := fmt.Sprintf("%s  %s of %s", bar(percent), inBytes(bytes), inBytes(allBytes))
	if allRefs > 0 {
		text += fmt.Sprintf(", %d of %d refs", refs, allRefs)
	}
	return text
}

func bar(percent int) string {
	return fmt.Sprintf("[%-*s] %3d%%", barColumns, strings.Repeat("=", percent*barColumns/100), percent)
}
