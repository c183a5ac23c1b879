package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
)

// line is one line of a record's file, which is gzipped JSON. It has one field set.
type line struct {
	Began     time.Time  `json:",omitzero"`
	Op        *Op        `json:",omitzero"`
	Commit    *Commit    `json:",omitzero"`
	Fault     *Fault     `json:",omitzero"`
	Violation *Violation `json:",omitzero"`
}

// Writer makes a record. It is safe for concurrent use, and Close reports its first failure.
type Writer struct {
	began time.Time
	file  *os.File

	mu  sync.Mutex
	zip *gzip.Writer
	err error
}

// Create starts a record, and its clock.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{began: time.Now(), file: file}
	w.zip, w.err = gzip.NewWriterLevel(file, gzip.BestSpeed)
	w.write(line{Began: w.began})
	return w, nil
}

// Now is the time on the record's clock.
func (w *Writer) Now() time.Duration { return time.Since(w.began) }

// Op records an operation that has ended.
func (w *Writer) Op(op *Op) { w.write(line{Op: op}) }

// Commit records a commit.
func (w *Writer) Commit(c *Commit) { w.write(line{Commit: c}) }

// Fault records a fault that has ended.
func (w *Writer) Fault(f *Fault) { w.write(line{Fault: f}) }

// Violation records a broken promise.
func (w *Writer) Violation(rule, format string, args ...any) {
	text := fmt.Sprintf("at %.3fs: %s", w.Now().Seconds(), fmt.Sprintf(format, args...))
	w.write(line{Violation: &Violation{rule, text}})
}

func (w *Writer) write(l line) {
	text, err := json.Marshal(l)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.zip.Write(append(text, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close ends the record.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.zip.Close(), w.file.Close())
}

// Load reads a record.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	r, lines := &Record{}, json.NewDecoder(zip)
	for {
		var l line
		switch err := lines.Decode(&l); {
		case errors.Is(err, io.EOF):
			return r, nil
		case err != nil:
			return nil, fmt.Errorf("reading %s: %w", path, err)
		case l.Op != nil:
			r.Ops = append(r.Ops, l.Op)
		case l.Commit != nil:
			r.Commits = append(r.Commits, l.Commit)
		case l.Fault != nil:
			r.Faults = append(r.Faults, l.Fault)
		case l.Violation != nil:
			r.Violations = append(r.Violations, l.Violation)
		default:
			r.Began = l.Began
		}
	}
}
