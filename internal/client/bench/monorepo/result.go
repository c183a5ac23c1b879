package monorepo

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// Result is what each case cost each server.
type Result struct {
	Files   int   `json:"files"`
	Commits int   `json:"commits"`
	Rows    []Row `json:"rows"`
}

// Row is one case. A server that did not play it has no cost.
type Row struct {
	Name    string `json:"name"`
	Coppice *Cost  `json:"coppice,omitempty"`
	Git     *Cost  `json:"git,omitempty"`
}

// Cost is the sum over the runs of one case.
type Cost struct {
	Runs        int     `json:"runs"`
	Bytes       int64   `json:"bytes"` // of HTTP bodies, both ways
	Objects     int64   `json:"objects"`
	LazyFetches int     `json:"lazy_fetches"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	WaitSeconds float64 `json:"wait_seconds"`          // until the last run ended, the client's work included
	PeakMemory  int64   `json:"peak_memory,omitempty"` // of the largest node, since its last restart

	Error string `json:"error,omitempty"`
	Wrong bool   `json:"wrong,omitempty"` // the commands succeeded, and their outcome failed its check
}

type namedCost struct {
	name string
	Cost
}

func sideBySide(ours, theirs []namedCost) (rows []Row) {
	for _, c := range ours {
		rows = append(rows, Row{Name: c.name, Coppice: &c.Cost})
	}
	for _, c := range theirs {
		if i := slices.IndexFunc(rows, func(r Row) bool { return r.Name == c.name }); i >= 0 {
			rows[i].Git = &c.Cost
		} else {
			rows = append(rows, Row{Name: c.name, Git: &c.Cost})
		}
	}
	return rows
}

func (r Result) failures() (err error) {
	for _, row := range r.Rows {
		if row.Coppice != nil && row.Coppice.Error != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", row.Name, row.Coppice.Error))
		}
		if row.Git != nil && row.Git.Error != "" {
			err = errors.Join(err, fmt.Errorf("%s, with stock Git: %s", row.Name, row.Git.Error))
		}
	}
	return err
}

// Print writes a table of what one run of each case cost, with the wait for all its runs.
func (r Result) Print(w io.Writer) error {
	if len(r.Rows) == 0 {
		return nil
	}
	fmt.Fprintf(w, "%d files, %d commits\n", r.Files, r.Commits)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CASE\tSERVER\tBYTES\tOBJECTS\tLAZY FETCHES\tCPU\tWAIT\tPEAK MEMORY\tOUTCOME")
	for _, row := range r.Rows {
		name := row.Name
		for i, cost := range []*Cost{row.Coppice, row.Git} {
			if cost != nil {
				fmt.Fprintf(table, "%s\t%s\t%s\n", name, []string{coppiceName, stockName}[i], strings.Join(cost.cells(), "\t"))
				name = ""
			}
		}
	}
	return table.Flush()
}

func (c Cost) cells() []string {
	runs := max(c.Runs, 1)
	wait, memory, outcome := fmt.Sprintf("%.1f s", c.WaitSeconds), "-", "ok"
	if runs > 1 {
		wait += fmt.Sprint(" for ", runs)
	}
	if c.PeakMemory > 0 {
		memory = fmt.Sprint(c.PeakMemory>>20, " MiB")
	}
	if c.Wrong {
		outcome = "WRONG"
	} else if c.Error != "" {
		outcome = "FAILED"
	}
	return []string{
		size(float64(c.Bytes) / float64(runs)), fmt.Sprint(c.Objects / int64(runs)), fmt.Sprint(c.LazyFetches / runs),
		seconds(c.CPUSeconds / float64(runs)), wait, memory, outcome,
	}
}

func seconds(s float64) string {
	if s < 0.1 {
		return fmt.Sprintf("%.2f ms", s*1e3)
	}
	return fmt.Sprintf("%.2f s", s)
}

func size(bytes float64) string {
	if bytes < 1e6 {
		return fmt.Sprintf("%.1f kB", bytes/1e3)
	}
	return fmt.Sprintf("%.1f MB", bytes/1e6)
}
