package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/client/mirror"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A mirror with nothing new to say reports every quietReports.
	quietReports = time.Minute
	// maxShownRefs bounds each list of a report for people.
	maxShownRefs = 20
)

func mirrorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mirror REPO URL",
		Short: "Keep a repository in step with another Git server",
		Long: `Keep a repository in step with another Git server, using the git on this machine.

REPO is created if need be, with that server's default branch as trunk. It follows the server's branches
and tags, through force-pushes and deletions. A ref that was made here is never touched. One that has
been pushed to here is held, and named, until the other server has that work too.

The mirror keeps its state in the cluster, so it resumes from any machine. With --once it fails if any ref is left behind.`,
		Example: `  coppice mirror app https://me:TOKEN@github.com/acme/app.git
  coppice mirror app git@github.com:acme/app.git --push 'main,agents/*'`,
		Args: cobra.ExactArgs(2),
	}
	m, flags := mirroring{cmd: cmd}, cmd.Flags()
	flags.BoolVar(&m.once, "once", false, "catch up, and stop")
	flags.BoolVar(&m.config.DryRun, "dry-run", false, "say how far behind REPO is, and change nothing")
	flags.DurationVar(&m.every, "every", 5*time.Second, "the pause between two looks at both sides")
	// With this, work can move here before the other server is given up. Nothing goes out by default, since that changes
	// another server. Give --push while CI or reviews still run there. See journal/moving-in.md.
	flags.StringSliceVar(&m.push, "push", nil, "push the refs that match these `globs` to the other server, when they move here")
	flags.StringVar(&m.config.Dir, "cache", "", "a `folder` in which to keep objects between runs (default a temporary one)")
	flags.StringVar(&m.config.User, "as", "",
		"the user `name` that marks the mirror's refs: \"import\" takes over an import's (default made from URL)")
	// This saves copying and storing the large files. It is off because clones would then lack them. Give it if those stay on
	// a server of their own, which a .lfsconfig names. See journal/lfs.md.
	flags.BoolVar(&m.config.SkipLFS, "skip-lfs", false, "copy only the pointers of Git LFS, and not its files")
	addBringUndecided(cmd, &m.config.BringUndecided)
	flags.BoolVar(&m.asJSON, "json", false, "print each report as a line of JSON")
	unlist := unlistFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		m.config.Repo, m.config.URL, m.config.Unlist = args[0], args[1], *unlist
		return m.run()
	}
	return cmd
}

type mirroring struct {
	cmd          *cobra.Command
	config       mirror.Config
	push         []string
	once, asJSON bool
	every        time.Duration
}

// mirrorReport is how a round ended.
type mirrorReport struct {
	mirror.Report
	// Time is when the round began, and InStep when the latest did that left nothing behind.
	Time   time.Time `json:"time"`
	InStep time.Time `json:"last_in_step,omitzero"`
	Error  string    `json:"error,omitempty"`
}

func (m *mirroring) run() (err error) {
	if m.every <= 0 {
		return errors.New("--every must be a positive time, such as 30s")
	}
	for _, glob := range m.push {
		m.config.Push = append(m.config.Push, auth.RefPattern(glob))
	}
	if m.config.Client, err = dial(); err != nil {
		return err
	}
	transport := http.DefaultTransport.(*http.Transport)
	transport.MaxIdleConnsPerHost = mirror.ReadsAtOnce // Otherwise most reads would take a new connection.
	if m.config.Dir == "" {
		if m.config.Dir, err = os.MkdirTemp("", "coppice-mirror-"); err != nil {
			return err
		}
		defer os.RemoveAll(m.config.Dir)
	}
	opened, err := mirror.Open(m.cmd.Context(), m.config)
	if err != nil {
		return err
	}
	defer opened.Close()
	if !m.once && !m.config.DryRun {
		m.follow(opened)
		return nil
	}
	report := m.round(opened, time.Time{})
	hasNews := len(report.In)+len(report.Out)+len(report.Held)+len(report.MissingLFS)+len(report.UndecidedLFS) > 0
	if hasNews || report.Error == "" {
		m.show(opened, report)
	}
	switch {
	case m.cmd.Context().Err() != nil:
		return errors.New("the mirror was interrupted; run the same command to resume it")
	case report.Error != "":
		return errors.New(report.Error)
	}
	if report.Behind > 0 && !m.config.DryRun {
		return errors.New("some refs were held; every other is in step")
	}
	return nil
}

// follow outlasts any failure of either side, until it is stopped.
func (m *mirroring) follow(opened *mirror.Mirror) {
	var report, shown mirrorReport
	for ctx := m.cmd.Context(); ctx.Err() == nil; wait.For(ctx, m.every) {
		report = m.round(opened, report.InStep)
		if report.isNewsAfter(shown) && ctx.Err() == nil {
			m.show(opened, report)
			shown = report
		}
	}
}

func (m *mirroring) round(opened *mirror.Mirror, inStep time.Time) mirrorReport {
	var progress importer.Progress
	report := mirrorReport{Time: time.Now(), InStep: inStep}
	tell, stop := showBar(m.cmd.ErrOrStderr(), func(bool) string {
		return fmt.Sprintf("catching up for %v: %s sent, %s",
			time.Since(report.Time).Round(time.Second), inBytes(progress.Bytes.Load()), counted(progress.Refs.Load(), "ref"))
	})
	defer stop(false)
	progress.Tell = tell
	var err error
	if report.Report, err = opened.Round(m.cmd.Context(), &progress); err != nil {
		report.Error = err.Error()
	} else if report.Behind == 0 {
		report.InStep = report.Time
	}
	return report
}

func (r mirrorReport) isNewsAfter(shown mirrorReport) bool {
	holdsTheSame := slices.EqualFunc(r.Held, shown.Held, func(a, b mirror.Held) bool { return a.Ref == b.Ref })
	isAsBefore := holdsTheSame && r.Behind == shown.Behind && r.Error == shown.Error
	isQuiet := isAsBefore && len(r.In)+len(r.Out)+len(r.MissingLFS) == 0
	return !isQuiet || r.Time.Sub(shown.Time) >= quietReports
}

func (m *mirroring) show(opened *mirror.Mirror, r mirrorReport) {
	w := m.cmd.OutOrStdout()
	if m.asJSON {
		_ = json.NewEncoder(w).Encode(r) // There is nowhere else to say so.
		return
	}
	showSome(w, "in  ", r.In, describeUpdate)
	showSome(w, "out ", r.Out, describeUpdate)
	showSome(w, "held", r.Held, func(h mirror.Held) string { return h.Ref + ": " + h.Reason })
	if len(r.MissingLFS) > 0 {
		fmt.Fprintln(w, "The side that has their pointers lacks", lfscopy.Describe(r.MissingLFS, "which were named as they were found"))
	}
	state := "is in step with " + opened.Source()
	if r.Error != "" && !m.once {
		fmt.Fprintln(w, r.Error)
	}
	if r.Error != "" {
		state = "may be behind " + opened.Source()
	} else if r.Behind > 0 {
		state = fmt.Sprintf("is %s behind %s", english.Plural(r.Behind, "ref", ""), opened.Source())
	}
	if r.InStep.Before(r.Time) && !r.InStep.IsZero() {
		state += fmt.Sprintf(", and was last in step %v ago", time.Since(r.InStep).Round(time.Second))
	}
	fmt.Fprintf(w, "%s  %s %s.\n", timeOr(r.Time, ""), m.config.Repo, state)
}

func showSome[T any](w io.Writer, heading string, items []T, describe func(T) string) {
	for _, item := range items[:min(len(items), maxShownRefs)] {
		fmt.Fprintln(w, heading, describe(item))
	}
	if more := len(items) - maxShownRefs; more > 0 {
		fmt.Fprintf(w, "%s %d more, which --json lists\n", heading, more)
	}
}

func describeUpdate(u api.Update) string {
	switch {
	case u.Old.IsZero():
		return fmt.Sprintf("%s: new, at %.10s", u.Ref, u.New)
	case u.New.IsZero():
		return fmt.Sprintf("%s: deleted, from %.10s", u.Ref, u.Old)
	}
	return fmt.Sprintf("%s: %.10s to %.10s", u.Ref, u.Old, u.New)
}
